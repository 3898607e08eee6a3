# A write reveals an excluded `versionAttribute` (open)

- **Found by:** a model's review of what a key with `excludeAttributes` learns from its writes.
- **Symptom:** `outdatedDocuments` tells whether a write's version is below the stored one. A key with `documents.add`
  can therefore narrow down a version that it excludes.
- **Cause:** the comparison is the purpose of the setting. Writes of right and wrong guesses of an ordinary excluded
  attribute give equal tasks (`no_write_outcome_depends_on_an_excluded_value`).
- **Rejected, not built:** hiding the count leaves the same signal in the visible attributes of the write. Refusing
  the key's writes to a versioned index breaks write-only keys, which the 0.2.0 manual allows.
- **Test:** `no_write_outcome_depends_on_an_excluded_version` is expected to fail. It also compares the visible
  documents, which version order requires to differ, so only a refusal of the write can make it pass.

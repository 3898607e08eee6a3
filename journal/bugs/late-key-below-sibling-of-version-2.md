# A late price is skipped if 0.2.0 stored a newer sibling

**Found by** an independent model tester of `versionAttribute`.

**How it showed.** 0.2.0 stores `"price": {"net": 10, "gross": 12}` at version 1 and `price.net` at 3. After the upgrade, `"price.gross": 24` at 2 counts as outdated, and 12 remains. A late `POST` or deletion also keeps it. 0.2.0 itself does the same.

**Cause.** Cluster version 2 keeps one version for each top-level field. `find_whole_version` has to read it as a write of the whole object.

**Open.** A second history leaves the same document and versions: `"price.gross": 24` arrives in time, version 3 sets `net` and sets `gross` back to 12, and version 2 is then repeated. No rule can treat the two differently.

| Rule | Result for the repeat |
| --- | --- |
| Apply the key | An old list reverts a newer price |
| Apply it only if the object lacks it | An old list restores a key that a newer whole object removed |
| Fail if the stored value differs | Every repeat of a list that was superseded before the upgrade fails |
| Fail only if another field of the row applies, which rules out a repeat | None, but a late list of `stock` and `price.net` fails below a newer `price.net` |

None was built. Each state in which the key is skipped also results from a newer whole object, where 0.2.0 skips it correctly. So every rule that fails a task refuses a feed that worked. A `POST` or a whole object at or above the versions that 0.2.0 stored ends the ambiguity.

**Test.** `a_late_dotted_key_applies_below_a_sibling_of_version_2` asserts that both states are equal, and is expected to fail.

# One synonym ended a migration halfway

**Found** by an independent tester of the clients and of supplier files. The synonym `&` left an
empty index, and no later index or key was loaded.

**Cause.** Each setting was validated alone, without the synonym check, and a refusal by the server
was fatal.

**Fix.** Settings are validated together, and only their invalid entries are left out and listed. If
the server still refuses them, each is sent alone.

**Test.** `only_the_unsupported_entries_of_a_setting_are_omitted`.

**Cost.** An invalid setting is validated once for each entry. Not measured.

**Follow-up.** An independent model tester of these fixes found that a filter rule with the patterns
`_geo` and `brand` was omitted as one entry. Each pattern is now an entry
(`a_filter_rule_keeps_its_supported_patterns`).

# A factor for the group value 7.5 missed `"7.50"`

**Found by** an independent model tester of price lists, by reading `FactorTable::new`.

**Cause.** Every group value was compared as a quoted literal, although the filter `size = 7.5` matches `"7.50"`.

**Fix.** A JSON number compares as an unquoted literal, through the filter's own `Literal::get_equal_quantity`. A string, and so a CSV cell, still compares as a quoted one, which keeps the groups `12.1` and `12.10` apart.

**Test.** The model of `price_properties` had the same mistake. It now has the filter's rule.

**Cost.** One more hash lookup for a group value that is a numeric string.

**The first fix had no gate.** During a rolling upgrade, the replicas of the two releases gave different prices at the same task. The match now begins with the first batch of
cluster version 5 (`TaskRules::matches_group_quantities`), which `a_numeric_group_matches_other_spellings_from_cluster_version_5` tests.

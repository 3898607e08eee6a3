# Pages, totals, facets and groups disagreed under search rules

**Found by** an independent model tester of search rules, and by the extended model.

**How it showed.**

- Under `distinct`, a pin with several values made pages short, and some hits were on no page. Weights with several values gave wrong hits and totals too, also in federations.
- A displaced pin took the position of a rule with a lower `precedence`, and in a federation the earlier query won.
- `_group.totalHits` and facets omitted pins that do not match `q`.
- With `sort` and without `q`, a custom ranking rule disabled every weight.

**Cause.** Each output patched the result of a plain query in its own way. That query had already removed duplicates in the unweighted order, which is right only if every document has one value.

**Fix.** The rules define one list of matches: the pins by precedence, and then the others by weighted score. Facets and groups count it, `distinct` filters it, and the pins then move to their positions. Where a match has several values, rounds of `rank_remaining` supply that list without removing duplicates, and a federation's later rounds use the same function. Pins first take the positions that they name, and the displaced ones fill the gaps.

A hidden document whose pin loses its group still counts in facets and `_group`. That was suspected as a bug and kept: the filter on its facet value removes the winner and returns it, so leaving it out would make the count wrong.

**Failed attempt.** A federation's later rounds read scores that already had their weights, and so applied them twice. Seed 21 of the model showed it.

**Test.** `search_rules::searches_equal_the_model` in `tests/search` combines rules with price lists, elements, tokens, custom ranking rules, `distinct` with one and several values, groups, facets and federations of two queries.

**Cost.** With pins or weights and several values of `distinct`, every round finds all matches, and an exact total ranks up to `maxTotalHits` hits. Other searches run the same queries as before.

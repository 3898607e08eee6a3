# An engine size matched a stock level

**Found by** an independent model tester of catalog searches. Release 0.3.0 had no such hit.

**How it showed.** `glow plug 2.0 tdi` returned the plug of a 1.9 engine with every word, because two were in stock. `2 kg` found `2.000 kg`.

**Cause.** `2`, `2.0` and `2.000` were one number, in text and among the JSON numbers.

**Fix.** A decimal matches no integer, and an integer no `2.000`. An integer still finds `2.0` and `2.00`, which `12R24` needs for the tire `12.00R24`.
`2.000` keeps its zeros in the index, and is the query term of every decimal with a zero fraction. So each number still has two stored terms, as phrases assume.

A fix at query time was not possible: the scalar section had one term for `2` and `2.0`, and only the documents could tell them apart.
The text and scalar sections have new versions, so nodes rebuild them once.

**Tests.** `a_decimal_matches_no_integer_and_an_integer_no_group_of_thousands`. The two generated tests of decimals in `token_rules` follow the new rule.

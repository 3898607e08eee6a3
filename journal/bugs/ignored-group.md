# A part number lost a group that is a stop word or a minor word

**Found by.** An independent model tester of search answers.

**How it showed.** With the stop word `a`, `A0004201220` also returned `N0004201220`. `TO 2200`
returned `ZF-2200`.

**Cause.** The key of a part number was built from the terms of the query, which lack ignored words.

**Fix.** The key of the whole query has every token. Inside a query, an ignored word that touches a
group belongs to the key, and one after a space gives a second reading. Treating every such word as
a group was rejected: `hose for 2200` would stop matching the end of a number.

**Test.** `part_numbers::a_stop_word_can_be_a_group` and `a_minor_word_can_be_a_group`. The
brute-force text model has the second reading.

**Cost.** Up to four keys for a span beside ignored words. Not measured.

**Second round.** Another independent model tester found that `for 4629` had no hits. A word at an
end of the query now counts as an omitted group only with up to two letters.

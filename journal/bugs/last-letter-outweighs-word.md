# A last letter outweighed a complete word

**Found by** an independent model tester, whose checked load got 11 wrong first hits in 261,000 searches.

**How it showed.** `Varnox p` returned another brand's `Alternator for Peugeot` before Varnox's alternator `with pulley`.

**Cause.** The last word has the highest weight, because it usually names the part. One letter in the title so gained up to 8 points, while the missing brand lost 3 more than a brand outside the title.

**Fix.** One or two last letters lose 0, 1 or 2 points, and none for the category.

**Tests.** `one_or_two_last_letters_never_outweigh_a_complete_word`, and the ranking model.

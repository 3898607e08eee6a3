# A brand joined to a part number found nothing

**Found by** an independent model tester of catalog searches. Release 0.3.0 found these parts.

**How it showed.** `BMW-11427566327`, `Mann:W712/52` and `Nr.11427566327` had no hit, although they had one with a space.

**Cause.** No code could start or end at punctuation between two possible groups, and a word of up to four letters is one.

**Fix.** Letters at an end of a run of groups may be a brand. The rest then matches a whole number, or its start, in a document that has those letters.
A leading word need not occur if it is a label, or if the number has eight characters.

**Rejected.** Treating the punctuation as a space. In a catalog of consecutive five-digit numbers, every unknown `GK-26561` would show the unrelated part `26561`.

**Test.** `punctuation_may_join_a_brand_or_a_label_to_a_number`.

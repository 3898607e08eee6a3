# A facet counted `2015` and `"2015"` twice

**Found by.** An independent model tester of search answers.

**How it showed.** A document with both, or a group with one of each, counted twice.

**Cause.** The two entries were summed.

**Fix.** For a field with several values, the documents that have both are subtracted. Under
`distinct`, both have one id.

**Test.** `facet_cases::a_number_and_its_string_count_a_document_once`.

**Cost.** Two posting lists are intersected for each value that occurs in both types. Not measured.

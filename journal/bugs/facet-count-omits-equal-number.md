# The facet count of a spelled number omits the equal number

**Found by** an independent model tester of plain catalog use.

**How it shows.** One document has `"7.00"` and another has `7`. The facet value `7.00` counts 1, and a filter on it
returns both.

**Cause.** A facet keeps each spelling apart, and `=` also compares its operand with JSON numbers.

**Fix.** A count is the total of the filter on its value: see [text-rules.md](../text-rules.md).

**Test.** `facet_cases::each_count_equals_the_total_of_the_filter_on_its_value`.

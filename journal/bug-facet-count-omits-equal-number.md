# The facet count of a spelled number omits the equal number

**Found by** an independent model tester of plain catalog use.

**How it shows.** One document has `"7.00"` and another has `7`. The facet value `7.00` counts 1, and a filter on it
returns both.

**Cause.** A facet keeps each spelling apart, and `=` also compares its operand with JSON numbers.

**Open.** No fix has been tried. `the_count_of_a_spelled_number_equals_the_total_of_its_filter` is expected to fail.

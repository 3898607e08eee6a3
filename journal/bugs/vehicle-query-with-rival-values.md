# A second value in a vehicle query selected the wrong parts, or none

**Found by** an independent model tester of vehicle queries, who compared the [rule of one element](vehicle-query-without-an-element.md) with 0.4.0.
All five are regressions of that change.

| Query | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| `2 wiper blades 2012 civic` | Only parts of the Mazda 2 | The earliest model won | A later value wins if it is longer and no farther from the year |
| `water pump 2012 toyota xb` | Pumps of every 2012 Toyota | `xb` stayed text as an unfinished word, and the matching strategy dropped it | A reading with an unfinished value requires all words |
| `ram 1500` | No part of the Dodge Ram 1500 | A reading had at least two mentions | A single mention of the same words joins it by `OR` |
| `2012 civic ex`, `honda civic 2013 2014` | No hit | The second value stayed text, where the first word and numbers are required | It leaves the text. Two years, or two models of a named make, are joined by `OR` |
| `honda civic battery 2032` | The starter battery of a Civic with an open bound | Numbers outside the stored bounds were never checked against titles | They are ordinary words by the same rule as values |

**Rejected.**

- `OR` for all satisfiable models. `2012 civic ex` would return parts of the Infiniti EX again.
- Only the longer value, or only the one next to the year. The first loses `2012 a4 quattro`, and the second `civic lx 2012`.
- `OR` for a final word of one or two letters. `2015 mercedes-benz c e` would show parts of the E while `engine` is typed.
- A smaller `MAX_BOUND_DISTANCE`. 2032 is only 10 above a `yearFrom` of 2022.

**Tests.** `vehicle_cases` has one test for each row, which failed before the fix. `vehicle_model` follows the new rule.

**Cost.** One more cached probe for each number outside the stored bounds, and for each alternative. There is no new kind of probe and no higher maximum of rounds.
It was not timed. An ignored trim no longer ranks the parts that mention it first.

Without the make, `2015 golf gti` needed [a further fix](second-model-without-make.md).

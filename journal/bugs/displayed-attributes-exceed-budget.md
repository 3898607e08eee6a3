# Long lists of displayed attributes escaped the work budget

**Found by.** An independent model tester of the API, as a lead that a model developer reproduced.

**How it showed.** With 9,999 `displayedAttributes`, a search for 1,000 hits of 500 distinct keys each got no
answer in 40 s.

**Cause.** Each distinct path of the hits is compared with each name. Only the hits' bytes were charged.

**Fix.** Each new path is charged for the names in `displayedAttributes` and `attributesToRetrieve` past the 256th.
At one unit for each comparison the refusal took 19 s on a loaded machine, so the charge is four.

**Test.** `work_budget::long_displayed_lists_are_charged_for_each_distinct_path`.

**Cost.** Under 10,000 names, a request whose hits have about 50,000 distinct paths gets `400`.

**Leads that needed no fix.** One run each, on a loaded machine:

- Uploads with 0.25, 1 and 2 million distinct filterable keys took 8, 26 and 43 s, which is linear. Another index's
  tasks waited at most 0.5 s, and the heap reached 1.1 GiB.
- Replacing a `dictionary` of 280,000 words eight times kept the heap between 138 and 149 MiB, so nothing leaks.
  Each index holds the automaton of its own dictionary.

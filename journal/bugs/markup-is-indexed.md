# Common HTML tags and entities were indexed as words

**Found by** an independent model tester of plain catalog use.

**How it showed.** `27` returned `Driver&#x27;s seat`, `section` returned `<section>Ceramic</section>`, and highlighting
gave `M8&<em>times</em>;30`.

**Cause.** The tokenizer knew 16 named entities, no hexadecimal one and no tag of HTML5's structure.

**Fix.** Analyzer 3 adds these tags, hexadecimal entities, and the named entities of Latin and Greek letters,
punctuation, currencies and fractions, from the table of `htmlize`.

**Rejected.** Every entity and tag. `male&female;` and `<john>` are plain text, and would lose a word.

**Test.** `tags_and_entities_are_separators`. The same check fails on the former rule.

**Cost.** One dependency. Plain text such as `<header>` is no longer searchable.

**Open.** An index created before 0.3.0 keeps analyzer 2, because a query must be split as the stored documents were.
`tags_and_entities_are_separators_in_analyzer_2` is expected to fail.

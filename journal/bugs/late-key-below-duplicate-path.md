# A late dotted key outlasted its object if a path was stored twice

**Found by** the seeded model of nested writes, at seed 8130.

**How it showed.** A `POST` stored `"p": {"a": 1}` and `"p.a": 1`. Four objects `p.a` followed. A late `p.a.b` between the first two entered `p`, and remained there.

**Cause.** The undo log had dropped the first object into a gap, so the undo restored a scalar. The check of gaps assumed that a newer object removes the key wherever it is stored. An object stored as a dotted key removes nothing from the object beside it.

**Fix.** If the parent is stored beside an object, at any level, the gap fails the task with `invalid_document_version`, unless a newer write replaces the top-level field.

**Test.** `nested_writes_give_the_result_of_version_order_in_seed_8130`.

**Cost.** That refusal. It takes three levels of keys and a dotted key beside its own object.

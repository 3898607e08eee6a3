# Search rules, facets and sorting read the elements that a token hides

**Found by** an independent tester of tokens and search rules.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A weight on `offers.price < 10` ranked the parts that another shop buys cheaply first. Hiding read those offers too | The filters of actions were resolved without the token | They pass the resolver of the request's own filter, with the same visible elements |
| A facet, facet search, sort or ranking rule on `offers` itself showed its strings and numbers | Only paths with a dot were restricted | `Restrictions::get_unreadable` excludes the array's own path wherever values are read |

Emptying that field for every element condition was rejected: `price.{currency = EUR}` would then lose the sort by `price` beside it.

**Test.** `hidden_data::no_answer_depends_on_hidden_data` builds twin catalogs that differ only in hidden documents, elements and attributes. It compares their answers to generated searches, facet searches and federations under generated rules, on one node and on shards.

**Cost.** Under a token with `matchedElements`, a weight's filter is resolved twice.

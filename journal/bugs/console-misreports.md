# The console said things that were not true

**Found by** an independent model tester of the console, in a browser. Each test is in `console.test.js`, unless it names another file.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Every shard was green without a majority, and one without a live member looked like one with a survivor | The badge read only the logged suspension, which needs a leader | Writes need a quorum and two live members. A new column shows searches | a shard shows whether its writes and searches are served |
| "Open" on the id 9007199254740993 showed its neighbor | `JSON.parse` rounds such integers | They keep their digits | an id above 2^53 opens its own document |
| The price list `nort` showed stored prices as fresh | A list without rows is valid | The console looks for a row of each list, and names those without | a price list without rows is named |
| Warehouse and quantity matched different elements of the sample's `stock` | The sample did not declare that array | It is in `elementAttributes` | `dev_cluster_with_shards_applies_the_lists_of_the_sample` |
| `19,90` became 1990 | A number input drops the comma | A text input takes either mark, and refuses `1,049` | a bound has a decimal comma, or is refused |
| "failed" hid refused uploads | Any status filter omitted them | That one lists them | a refused upload is listed beside the tasks |
| An open document vanished when its price changed | It was looked up on one page | The console finds its new page | an open document follows its price to another page |
| The pages ended at hit 1,000 without a reason | | The summary names `maxTotalHits` | the last page says why it is the last |
| At 3 s a request, "Waiting for..." replaced the hits | An overdue request cleared everything | It clears only the summary with the claim of freshness, except in the cluster view | an overdue request keeps the hits, and withdraws their freshness |

**Cost.** A search with price lists sends one more request. The shard test writes its members into a real response, and kills no shard.

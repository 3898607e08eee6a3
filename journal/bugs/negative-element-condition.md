# A negative element condition showed that an excluded attribute exists

**Found by.** A review of the guards, which suspected `prices.{42 NOT EXISTS}`. That one was already refused.

**How it showed.** With the exclusions `prices.*` and `!prices.42`, the filter `prices.{42 != 5}` matched a
part with another shop's price, and not a part whose `prices` was empty.

**Cause.** Only non-empty objects are elements, and an excluded attribute makes an object non-empty.

**Fix.** An element condition that an empty object would satisfy gets 400 if its path may hold an excluded
attribute, as `EXISTS` does.

**Test.** `an_element_condition_cannot_show_that_an_excluded_attribute_exists`.

**Cost.** Such a filter needs one positive condition inside its braces.

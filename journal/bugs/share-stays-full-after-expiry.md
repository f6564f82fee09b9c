# A share stayed full after its chat had expired

**Found by.** A model that tested one relay and its operator's tools from outside.

**How it showed.** With `--retention-days` newly set, month-old chat went at once, and its share stayed full for one or two weeks.

**Cause.** Without retention, costs were dated by their arrival.

**Fix.** They are dated as the event is, in steps of up to a quarter of its age, and regrouped about once an hour.

**Test.** `shares::a_share_does_not_stay_full_after_expiry_is_switched_on`.

**Cost.** Up to about 70 dates for one tally. Costs that an earlier release recorded keep their dates.

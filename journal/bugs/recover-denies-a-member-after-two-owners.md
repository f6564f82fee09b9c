# A new device called itself caught up on the founder's part of the log

**Found by** a model that tested changes of owner from outside.

**How it showed.** After two changes of owner, `recover` told a later member that she was none, on up to half of her new devices.

**Cause.** Nothing waited for the search for successions. A relay counted as read once it had answered for the staff that the device knew, who were the founder's.

**Fix.** At a start, a relay counts as read only once it has answered that search too.

**Cost.** None in round trips, since the two questions go out together.

**Test.** `hostile::successions::a_new_device_is_not_caught_up_before_it_has_asked_for_successions`.

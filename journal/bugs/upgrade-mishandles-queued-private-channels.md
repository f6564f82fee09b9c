# A private channel that 0.1.0 queued is set aside (open)

Found by a model that tested the owner's tools from outside.

**How it showed.** 0.1.0 queued `channel create --private`. After the upgrade it was set aside: "only someone in a private channel can set its name".

**Cause.** Not traced.

**Still open.** No fix has been tried, and there is no test.

# A file's second send is not queued (open)

Found by a model that tried to break the fixes made since 0fc936e.

**How it showed.** With one of three relays down, a second `send` of an uploaded record was an error. 0fc936e does not have this bug.

**Cause.** By reading, `Community::attach` uploads at once.

**Still open.** No fix has been tried, and there is no test.

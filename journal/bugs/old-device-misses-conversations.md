# A device on 0fc936e misses conversations (open)

Found by a model that tried to break the fixes made since 0fc936e.

**How it showed.** Ana wrote to Bob from an upgraded laptop, and he answered. On her phone, which ran 0fc936e, `dms` was empty and exited with 0.

**Cause.** By reading, an opening has trailing bytes that 0fc936e cannot decode.

**Still open.** No fix has been tried, and there is no test.

# A member who was not in a channel was reported as taken out of it

**How it showed.** `moot channel remove den bo` answered "Took bo out of #den", though bo had never been in it. Someone who had named the wrong member or channel was told that the removal was done.

**Cause.** The command checked only that the account was known to the community.

**Fix.** It now says which of those named were not in the channel. It still signs their removal, since this device may not have seen their admission yet. The JSON answer is as before.

Such a removal needs no new key. The command goes on to say that no relay has confirmed the channel's key, because it does not ask about a private channel's rotation from before its own start. That errs on the safe side, and is unchanged.

**Test.** `e2e::reasons::nobody_is_said_to_be_taken_out`.

**Cost.** None.

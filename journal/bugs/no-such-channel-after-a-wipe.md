# After a wipe, a new device denies a channel (open)

Found by a model that tested moves and restored relays from outside.

**How it shows.** The only relay is wiped, and the owner's and an admin's stewards run for 15 s. A new device of the admin's then recovers the community.
`read general` exits with 1 and says that there is no such channel, and `channels` exits with 0. That showed in 5 runs of 12, and ended within 6 s.

**Cause.** Not traced. Most likely the key that opens the channel's name has yet to come.

No fix has been tried.

# A founder's first relay had to be open to all

Found by a model that followed the guides as a new owner would.

**How it showed.** A public relay starts only with `--carry KEY` or `--open`. The key comes from a community, and a community needs a relay.

**Options.** Giving the key beforehand would mean choosing the community's control key early, and storing it. A home that was put back from a copy could then found two communities with one key. So `moot relays key` still fails without a community, and the finder's story, which asks only for that, still shows.

**Fix.** `--common-share` alone starts a relay that stores only that much, and no files. The guide says to create the community on it, and then to add `--carry`.

**Test.** `a_first_relay_takes_a_new_community_and_no_more_than_its_common_share`.

**Cost.** One restart of the relay. Until then a stranger can fill that share.

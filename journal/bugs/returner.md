# A banned moderator's branch hid her ban from returners

**How it showed.** After her ban she published a 5 MB branch from before it. A member who had missed 60 changes and the ban sent under the old key.

**Cause.** Searches look near the newest event that the client has, which her branch had raised. So each pass found one real event, and the client gave up after twelve.

**Fix.** The search goes on for as long as it finds events that sitting staff cite, and asks for the seniors' first. A first version followed only the most senior waiting signer, who could so have hidden a junior's rotation.

**Tests.** `security/returner`, and `hostile::hidden_pasts::a_banned_moderators_long_branch`.

**Cost.** One of the staff who feeds a chain holds messages for [some sixteen searches](withheld-parent.md), and two together for as long as they like. Members are shown who, and [their removal does not wait for it](drip-feed.md).

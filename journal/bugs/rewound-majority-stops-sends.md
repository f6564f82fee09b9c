# Relays that seemed rolled back stopped a member's sends until she restarted

Found by `hostile::fuzz`, on seed 18, when a change of format gave every event another id. Seed 42 showed it too, and no other of 200.

**How it showed.** All three relays had sent a member damaged records for a while. Minutes after they stopped, she still said that two relays had lost their data, and sent nothing. The owner saw nothing wrong.

**Cause.** A relay whose position goes back, and that then fails to show the rotation, is taken for restored under its old name. It is no witness until enough others have answered. With a majority in that state nothing ended it: vouchers are only for new stores.
A real rollback of most relays would do the same, even after the owner had refilled them.

**A wrong guess.** That a damaged record had named another store, which she had kept. Not keeping such a name changed nothing.

**Fix.** She asks the owner, whose steward publishes the current rotation at an address for that purpose. A relay that shows such a word from after its going back is a witness again.

| Not chosen | Why |
| --- | --- |
| Forget the doubt at the next connection, or after a time | A real rollback would then let her send under a key that the banned hold |
| Have the owner sign a merge on request | Any member could make the log grow |
| Have her vouch for the store on request | A member who had seen a copy serve would then trust the older folder |

**Tests.** `hostile::restored_relays::a_member_who_sees_all_relays_go_back…`, and the fuzz test. With the owner offline the member still waits.

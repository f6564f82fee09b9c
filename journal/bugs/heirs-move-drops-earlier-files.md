# An owner without the early keys left their files behind

**How it showed.** Found by a model that tested the owner's and operator's tools from outside. An heir who had joined without history moved the community. The text came along, and the earlier public files did not.

**Cause.** Posts that the copier could not open were ignored.

**Fix.** The public channels are then owed like a private one, until one of the staff who has every key has run `servers copy`.

**Tests.** `e2e::moved_files::heirs_move_drops_earlier_files`.

**Cost.** Such a change takes a second member.

**A wrong guess.** The first fix went by text keys. Every member has those, and only the secrets are withheld.

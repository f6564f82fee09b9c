# Editing a staff role changed nothing for its holders

**Found by.** A model that used the app in a browser.

**How it showed.** A role lost its permission to ban, and its holder banned someone.

**Cause.** A term is fixed for good, and the edit made no new ones.

**Fix.** A change of rank or permissions grants the role again to each holder, with the edit. It is refused if the editor may not do that. A holder who has resigned is demoted instead.

**Test.** `hostile::lost_powers::an_edit_of_a_staff_role`.

**Cost.** Taking anything away ends terms, so it takes a rotation.

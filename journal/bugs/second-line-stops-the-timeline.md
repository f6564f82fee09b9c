# Typing a second line stopped the timeline from following

Found by a model that used the site as a new member would.

**How it showed.** Others' posts, and on a phone her own reply, landed off screen.

**Cause.** To measure the message box, the page shrank it to one line. The timeline grew for that moment, so the browser scrolled it back, which was taken for the reader going up.

**Fix.** The box's frame keeps its height while the box is measured.

**Test.** "the timeline keeps following while a second line is typed". The case of the phone was not played.

**Cost.** One more layout for each key.

# Unread marks for a screen

**The question for a machine of 32 cores.** Is Tidewater's start, with every channel read, still a burden when members look only for the marks that their screens show?
And do marks still fill the lines of `old-harbour`?

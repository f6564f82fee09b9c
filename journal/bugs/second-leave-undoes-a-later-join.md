# A second leave undoes a later join (open)

Found by a model that tested joins and leaves from outside.

**How it shows.** She has left, and gives `leave` again on her laptop. She then joins on her phone. The laptop's next command makes her leave, with no warning.
If the second leave was online, the join has to come within 20 s. If it was offline, 40 s later still did it.

**Cause.** By reading, `Standing::conclude` turns that leave into a retraction, and `Retraction::remedy` takes the later admission for one that crossed it.

No fix has been tried.

# One liar's endless answer kept a returner from sending

**How it showed.** A returning member asked one stock relay for packs. If that relay never ended its answer, the return took 23 s. If it also sent a made-up
envelope every 10 s, the member still could not send after 30 minutes.

**Cause.** The search left the other stock relays out to save bytes, and then waited for more answers than can lie. Short of a majority, its only deadline was
20 s of silence, which each made-up envelope put off.

**Fix.** After 3 s the search asks every relay. And any search that waits only for as few relays as may all be lying now ends within 30 s, whatever they send.
It then reports them as unanswered.

**Test.** `hostile::endless_answers`.

**Cost.** If the first stock relay takes over 3 s, the packs come from every stock relay. Without a majority, a slow honest relay gets 30 s to finish a page.

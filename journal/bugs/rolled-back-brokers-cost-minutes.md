# Brokers that are rolled back keep a cluster down for minutes (open)

Found by a model that tested the operator's tools from outside.

**How it shows.** The brokers were rolled back beside running processes. All processes were down for 78 s, and once for over 120. That happened in three of four tries, and in none if the processes were stopped first. Nothing was lost.

**Cause.** A restarting process is given a producer id that the log has already seen, and Kafka's client fails for good. `Head::append` in `cluster/kafka.rs` tries again for 60 s before it exits.

No fix has been tried.

# A deleted file stayed on a server, and nobody was told

**How it showed.** Found by a model that tested files and moves from outside. It stayed on the relays after a server was listed, on a relay whose proxy answered 404 while it was down, and on a server that answered 405.

**Cause.** Only listed servers were asked. Any answer under 500 meant "takes no files" or "deleted".

**Fix.** Every server that was ever listed is asked. An answer that is no document counts only if the relay takes a connection, and a 404 only if the server answers something else about uploads. A refusal is reported, and `servers set` refuses a server that does not delete.

**Tests.** `e2e::moved_files::deleted_file_stays_on_the_relays`, and in `runtime/tests/files.rs` `proxys_error_page_ends_a_deletion_and_a_refused_one_passes_for_done` and `a_proxys_error_page_does_not_make_a_relay_one_that_takes_no_files`.

**Cost.** One more request after each 404, and up to 2 s for a retired server that hangs.

**A second case.** A proxy that passed WebSockets and answered 403 to the rest still made a relay one without files, so a move retired it with them. A relay that has ever named a store to the device must now give a document. The test is `error_page_retires_a_relay_with_its_files`. A device that has known the relay only so cannot tell.

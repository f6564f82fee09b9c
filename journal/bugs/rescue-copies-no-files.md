# A rescue copied no files, and giving up never named them

**How it showed.** Found by a model that tested the owner's and operator's tools from outside. After a rescue the new relays had no file. `retire --anyway` then copied three of ten and exited with 0.

**Cause.** Files were copied only once no message was owed, refills were off meanwhile, and `--anyway` dropped every error.

**Fix.** A rescue and every try at retiring copy files, and say what is left. `--anyway` warns if it gives any up. After two minutes refills go on, and a running client of the owner's takes the copying up.

**Tests.** `e2e::moved_files::rescue_copies_no_files_and_retiring_swallows_refusals`. The work after two minutes has no test.

**Cost.** Each try reads all history.

`remove --anyway` also skipped the files of a relay that could never save a message alone, though no other took files. `dropping_the_only_relay_that_takes_files_warns_of_them` shows that.

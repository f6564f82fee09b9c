# The check under load, with reports and filters

Seeds from 15000 on judge the promises of reports (P1 to P5) and of filters (W1 to W7, but for W5). Their author played nine, on a test build and a machine whose load was 70 to 450. None broke a check of reports or filters.
W4 and W6 had cases only in calm seeds.

| Seeds | Outcome |
| --- | --- |
| Three calm ones | Held |
| Two with faults | Ran out of time |
| Two with faults | Held, but were too busy for deadlines to be judged |
| 15010, at `--rate 3`: a stolen key and three liars | Broke `prompt_push`: two members got no pushes from 78 s on. An admin's new device called the queue of reports incomplete, which the checks allow after a theft. It also broke `no_crash`, because the black box could not read a list of the latest, which it now can |
| 15013, at `--rate 3`: all relays wiped, and three liars | Broke `prompt_read` and `recovery`. Reads were incomplete, as `lost` and `unexplained` |

Both recurred, and [were traced](the-outside-check.md): the first to the product, and the second to the check.

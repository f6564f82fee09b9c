# A fast clock stopped devices on relays that tell no time

**Found by** a model that ran the client on stock relays.

**How it showed.** On a device an hour fast, a new name never reached the other device, and linking failed.

**Cause.** A shelf corrected its clock only by `Date`.

**Fix.** Without that it takes the median of the communities' corrections. A new device goes by the date of the offer.

**Test.** None in the project.

**Cost.** None.

# An heir was told that nobody was waiting

**Found by.** A model that tested authority and keys from outside, on real processes.

**How it showed.** After any earlier demotion, an heir who had not been staff could not see an applicant who was offline.

**Cause.** A succession handed on only the first request key.

**Fix.** It hands on the current one too, if its signer has that. In a take, the founder's secret opens it, and is kept in memory only until then. If the lost owner was not the founder, the applicant has to ask again, which her client does when it next runs.

**Test.** `hostile::heirs::an_heir_sees_the_requests_from_before_her_time`.

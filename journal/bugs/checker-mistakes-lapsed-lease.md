# The history checker took a lapsed lease for a holder's

**Symptom.** On a saturated disk, three fault tests reported stale answers "while n0 gave fresh ones", even from n0 itself.

**Cause.** The election outlasted the leases by less than the 400 ms gap that the check allows between a holder's answers.
No node gave a fresh answer in that time. The supposed holders' last fresh answers had a staleness of 1,969-1,971 ms, and a
lease expires at 1,980.

**Rule.** A fresh answer whose lease may expire within the next gap shows no holder.

**Wrong guess.** The first rule ignored every answer above 1,400 ms. A review showed that it omitted the drift margin, and
also exempted renewed holders with a backlog, which two unit tests caught too. The rule now ignores 1,540-1,981 ms only.

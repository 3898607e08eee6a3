# Two images from the time of two voters elect a leader (open)

**Found by** an independent tester of the consensus fixes.

**Symptom.** A cluster grew from two voters to five. Both of the first two were restored from images of that
time, and started while the others were unreachable. They elected a leader and reused a task uid.

**Cause.** Both voters of the old set are a quorum. Their disks, flags and messages are those of a cluster of two
after a power loss, which must resume. The images predate the growth, so nothing that the growth writes can help.
No fix was built.

**Test.** `two_images_from_the_time_of_two_voters_elect_no_leader` is expected to fail.

# Early preparation doubles the crashes of a payload that exhausts memory

**Found by** the lead developer, with the earlier case of an import that exceeds a memory limit, on a release build of 9a28ad41.

**How it showed.** A supervisor killed each of three nodes above 512 MiB. They were killed 4, 5 and 4 times before the import was refused, against a limit of 3. The import ended with the right error.

**Probable cause, from reading.** The steps of an [early preparation](../early-preparation.md) count their crashes under the hash of the first 64 KiB, and the preparation under that of the payload. Each
key allows two crashes. The fifth kill is not explained.

**Open**, and without a test. To try: end early preparation after one crash, and add the failures of the prefix to those of the payload in `CrashCounter::run_attempt`. One key for both would
refuse the first part of a file that its sender has split.

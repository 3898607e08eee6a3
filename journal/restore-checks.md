# A restore asks for what its backup cannot know

## Problem

Five faults of `backup` and `restore` had one form: the command lacked a fact, and guessed.

| Missing fact | Guess | Result |
| --- | --- | --- |
| Whether `s3://bucket` is a directory | It is | A local directory `s3:`, and exit status 0 |
| Revocations after the backup | None | A revoked admin key worked again |
| [Members that joined after it](bugs/recovery-on-joined-node.md) | New names mean a separate copy | Two clusters |
| [Whether a fork lost a deleted task](bugs/backup-accepts-fork-of-version-2.md) | It did not | Two histories in one directory |
| [The end of a damaged backup](bugs/second-restore-reuses-task-uids.md) | `--until-task` | Reused task uids |

## Decision

A command refuses what has two readings and names the flag for each. What no flag can settle, it reports.

| Case | Chosen | Rejected |
| --- | --- | --- |
| URL | Refuse a first path component that ends in `:`, which also covers `host:/path` | The grammar of a URL scheme, which `backup-2027-01-09T22:00` matches |
| Keys | List them with the time of the last known revocation, and take `--without-key`. `cluster recover` does the same | Restoring no key by default: every shop would be down after each recovery |
| New names | `--separate-cluster` or `--others-use-join` | The same for `cluster recover`, whose log knows every member |
| Fork | Require the task itself, or a recorded term that began before it | |
| Damaged end | Require `--next-task-uid`, and suggest a value | Counting from a task in the record `owner`. Older directories lack its time, so the flag would be needed anyway |

## A corrupt archive file

[One flipped bit](bugs/corrupt-last-archive-file.md) in the last archive file failed every later backup. The plan was to
skip files that a generation covers, but a corrupt file does not show where it ends.

| Option | Verdict |
| --- | --- |
| A generation lists the files that were closed when it began | A later `--follow` rewrites a corrupt file under the same name, with later tasks |
| The next backup removes the file | No help if the bit flips after that backup |
| **`owner` records the last task with every append** | Chosen. A corrupt file then counts as missing, and the existing check for gaps decides. It also reveals a deleted last file whose beginning a generation covers |

**Cost.** One more small synced record for each archived page, so at most two a second while `--follow` keeps up. A
directory of an earlier release gets the new behavior with its next backup.

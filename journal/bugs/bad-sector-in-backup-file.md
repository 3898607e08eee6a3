# A bad sector in a backup file ended each command with SIGBUS

**Found by.** A model review of the maps that have no handler for read errors.

**How it showed.** In the simulator, reading a backup file with a bad sector maps it. `restore` would name no file, and
`backup`, which verifies the files that it reuses, would end at the same file in each run. It was not run on a real disk.

**Cause.** `BackupDirectory::read_file` hashed the file through its map.

**Fix.** It hashes with system calls, as the payload store does, and maps only a verified file. The error names the file,
and `backup` copies it again like any damaged one.

**Test.** `backup_file_with_a_bad_sector_gives_an_error_and_can_be_replaced`, which failed without the fix.

**Cost.** One more copy in memory of the hashed bytes. Not measured. A page that fails after the verification
[still ends the process](read-error-on-mapped-page.md).

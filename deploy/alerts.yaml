# Prometheus alert rules. docs/monitoring.md says what to do about each.

groups:
  - name: lockstep
    rules:
      - alert: LockstepNodeDown
        expr: up{job="lockstep"} == 0 or lockstep_member_absent == 1
        for: 5m
      - alert: LockstepNoMajority
        expr: max(lockstep_has_read_lease) == 0
        for: 1m
      - alert: LockstepOneRebootFromOutage
        expr: lockstep_one_reboot_from_outage == 1
      - alert: LockstepWritesWaitForVoters
        expr: lockstep_waiting_for_voters == 1
        for: 30s
      - alert: LockstepShardSuspended
        expr: max(lockstep_suspended_shards) > 0
        for: 30s
      - alert: LockstepShardPending
        expr: max(lockstep_pending_shards) > 0
        for: 30m
      - alert: LockstepZoneCritical
        expr: max(lockstep_critical_zones) > 0
        for: 30m
      - alert: LockstepMemberNotReplaced
        expr: max(lockstep_unreplaced_members) > 0
        for: 1m
      - alert: LockstepMemberReplaced
        expr: sum(increase(lockstep_repairs_total[15m])) > 0
      - alert: LockstepReplacementSlow
        expr: max(lockstep_running_replacements) > 0
        for: 1h
      - alert: LockstepSparesExhausted
        expr: max(lockstep_assigned_spares) > 0 and max(lockstep_idle_spares) == 0
        for: 1h
      - alert: LockstepFoundersBlockRepair
        expr: max(lockstep_irreplaceable_voters) > 0
        for: 5m
      - alert: LockstepDiskUnverified
        expr: lockstep_disk_unverified == 1
        for: 5m
      - alert: LockstepForkedHistory
        expr: lockstep_has_forked_history == 1
      - alert: LockstepStaleReads
        expr: rate(lockstep_stale_reads_total[1m]) > 0
        for: 2m
      - alert: LockstepNodeBehind
        expr: (lockstep_has_read_lease == 0 unless lockstep_own_shard == -1) or lockstep_cannot_keep_up == 1
        for: 15m
      - alert: LockstepMemberSlow
        expr: avg_over_time(lockstep_member_slow[15m]) > 0.5
        for: 5m
      - alert: LockstepLeaderDegraded
        expr: increase(lockstep_leader_handovers_total{cause=~"degraded|stalled_index"}[15m]) > 0
      - alert: LockstepMembershipBlocked
        expr: lockstep_membership_blocked == 1
        for: 30m
      - alert: LockstepTaskFailed
        expr: sum(increase(lockstep_failed_tasks_total[10m])) > 0
      - alert: LockstepWriteQueued
        expr: max(lockstep_oldest_queued_write_seconds) > 300
      - alert: LockstepBatchNotFinishing
        expr: >-
          lockstep_last_registered_task_uid offset 5m > lockstep_last_finished_task_uid
          or lockstep_applier_stopped == 1
      - alert: LockstepBackupOld
        expr: min(lockstep_backup_age_seconds) > 26 * 3600
      - alert: LockstepDiskAlmostFull
        expr: lockstep_disk_free_bytes / lockstep_disk_size_bytes < 0.1
        for: 5m
      - alert: LockstepMemoryBudgetExhausted
        expr: lockstep_memory_reserved_bytes >= 0.95 * lockstep_memory_budget_bytes
        for: 10m
      - alert: LockstepLocalError
        expr: lockstep_has_local_error == 1
        for: 2m
      - alert: LockstepCorruptionOrDivergence
        expr: >-
          increase(lockstep_corruptions_total[1h]) + increase(lockstep_divergences_total[1h])
          + increase(lockstep_failed_reads_total[1h]) > 0
      - alert: LockstepFrequentElections
        expr: changes(lockstep_raft_term[15m]) > 3
      - alert: LockstepOverloaded
        expr: rate(lockstep_http_errors_total{code=~"too_many_.*"}[1m]) > 0
        for: 5m
      - alert: LockstepSlowSearches
        expr: >-
          histogram_quantile(0.99, sum by (instance, le)
          (rate(lockstep_http_request_duration_seconds_bucket{route=~".*search"}[5m]))) > 0.02
        for: 10m

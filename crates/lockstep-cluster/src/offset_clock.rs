//! Moves the origin of the boot time into the past, so that it can name a time before the boot. A
//! leader orders writes that arrived before its machine started.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use lockstep_runtime::Clock;
use lockstep_types::TimestampMicros;

/// Exceeds the age of any write.
const BOOT_TIME_OFFSET: Duration = Duration::from_secs(30 * 86_400);

pub(crate) struct OffsetClock(pub Arc<dyn Clock>);

impl Clock for OffsetClock {
    fn get_wall_time_micros(&self) -> TimestampMicros {
        self.0.get_wall_time_micros()
    }

    fn get_boot_time(&self) -> Duration {
        self.0.get_boot_time() + BOOT_TIME_OFFSET
    }

    fn get_boot_id(&self) -> Option<u128> {
        self.0.get_boot_id()
    }

    fn get_cpu_time_per_core(&self) -> Duration {
        self.0.get_cpu_time_per_core()
    }

    fn measure_wakeup_delay(&self, duration: Duration) -> BoxFuture<'static, Duration> {
        self.0.measure_wakeup_delay(duration)
    }
}

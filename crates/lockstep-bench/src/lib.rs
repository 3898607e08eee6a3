//! Reference workload generator and load driver.

//! Clock, network, disk and randomness interfaces, with their production implementations.

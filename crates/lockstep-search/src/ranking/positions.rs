//! Position and proximity penalties, exact for a document and as lower bounds for a posting list.

use lockstep_index::text::{PositionSet, Slot};

pub(super) const MAX_PROXIMITY_PENALTY: u64 = 3;
pub(super) const MAX_POSITION_PENALTY: u64 = DISTANCE_BOUNDS.len() as u64;

/// The position penalty is the number of these distances that are exceeded.
const DISTANCE_BOUNDS: [u32; 10] = [0, 1, 4, 7, 11, 16, 24, 64, 256, 1024];

/// The penalty of each distance, up to the first that exceeds every bound.
static DISTANCE_PENALTIES: [u8; DISTANCE_BOUNDS[DISTANCE_BOUNDS.len() - 1] as usize + 2] = {
    let (mut penalties, mut distance, mut penalty) = ([0; _], 0, 0);
    while penalty < DISTANCE_BOUNDS.len() {
        penalty += (distance as u32 > DISTANCE_BOUNDS[penalty]) as usize;
        penalties[distance] = penalty as u8;
        distance += 1;
    }
    penalties
};

/// Where the last word of a match is, or may be.
pub(super) trait Positions: Copy {
    /// The `wordPosition` penalty of a match that starts `offset` positions earlier and stands for
    /// `term_count` terms at `query_position`.
    fn get_position_penalty(self, offset: u16, query_position: u16, term_count: u32) -> u64;

    /// Whether `right` is `distance` positions after `self`.
    fn precedes(self, right: Self, distance: u32) -> bool;

    fn contains(self, position: u16) -> bool;

    /// Whether the match ends its field at `position`.
    fn is_last_at(self, position: u16) -> bool;

    /// The position, if it is known exactly.
    fn get_position(self) -> Option<u16>;
}

#[inline]
fn compute_position_penalty(position: u32, query_position: u16, term_count: u32) -> u64 {
    let rounded = match position {
        0..16 => position,
        16..24 => 24,
        _ => position.next_power_of_two(),
    };
    let get_penalty = |distance: u32| {
        u64::from(DISTANCE_PENALTIES[(distance as usize).min(DISTANCE_PENALTIES.len() - 1)])
    };
    let distance = rounded.abs_diff(query_position.into());
    let mut penalty = get_penalty(distance);
    for offset in 1..term_count {
        penalty += get_penalty(distance + offset);
    }
    penalty
}

impl Positions for Slot {
    #[inline]
    fn get_position_penalty(self, offset: u16, query_position: u16, term_count: u32) -> u64 {
        compute_position_penalty(
            self.position.saturating_sub(offset).into(),
            query_position,
            term_count,
        )
    }

    #[inline]
    fn precedes(self, right: Self, distance: u32) -> bool {
        u32::from(self.position) + distance == u32::from(right.position)
    }

    #[inline]
    fn contains(self, position: u16) -> bool {
        self.position == position
    }

    #[inline]
    fn is_last_at(self, position: u16) -> bool {
        self.is_last && self.position == position
    }

    fn get_position(self) -> Option<u16> {
        Some(self.position)
    }
}

impl Positions for PositionSet {
    #[inline]
    fn get_position_penalty(self, offset: u16, query_position: u16, term_count: u32) -> u64 {
        // Up to here positions are not rounded, so the nearest on either side has the least penalty.
        let target = u32::from(query_position) + u32::from(offset);
        if target >= 16 {
            return 0;
        }
        let (before, after) = (self.positions & ((1 << target) - 1), self.positions >> target);
        let get_penalty = |position: u32| {
            compute_position_penalty(
                position.saturating_sub(offset.into()),
                query_position,
                term_count,
            )
        };
        match (before.checked_ilog2(), (after != 0).then(|| target + after.trailing_zeros())) {
            (Some(before), Some(after)) => get_penalty(before).min(get_penalty(after)),
            (before, after) => before.or(after).map_or(0, get_penalty),
        }
    }

    #[inline]
    fn precedes(self, right: Self, distance: u32) -> bool {
        // Sign extension repeats the highest bit, which stands for all later positions.
        (u64::from(self.positions) << distance.min(32)) & i64::from(right.positions as i32) as u64
            != 0
    }

    #[inline]
    fn contains(self, position: u16) -> bool {
        self.positions >> u32::from(position).min(Self::MAX_POSITION) & 1 != 0
    }

    #[inline]
    fn is_last_at(self, position: u16) -> bool {
        self.last_positions >> u32::from(position).min(Self::MAX_POSITION) & 1 != 0
    }

    fn get_position(self) -> Option<u16> {
        None
    }
}

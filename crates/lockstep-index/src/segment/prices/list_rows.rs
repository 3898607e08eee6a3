//! The rows that one list has in one segment.
//!
//! Net rows ascend by key. A lookup reads the start of a bucket and then its prefixes, and only
//! after a match a *record*: the rest of the key, the price and the row's ordinal, in whole bytes.

use std::io;
use std::ops::{Range, RangeInclusive};

use lockstep_codec::encoding::{prefetch_range, read_u32, read_u64};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_128;

use super::IdKey;
use crate::Blob;
use crate::storage::SectionWriter;

const ROWS_PER_BUCKET: u32 = 6;
/// Prices with at most this many fractional digits are stored as integers.
const MAX_SCALE: i32 = 6;
const MAX_SCALED_PRICE: f64 = (1_u64 << 53) as f64;
const FACTOR_ENTRY_BYTES: usize = 12;

#[derive(Clone, Copy)]
pub(crate) struct NetEntry {
    pub key: IdKey,
    pub ordinal: u32,
    pub price: f64,
}

/// The content of a factor row is read from its document.
#[derive(Clone, Copy)]
pub(crate) struct FactorEntry {
    pub ordinal: u32,
    pub content_hash: u64,
}

#[derive(Default)]
pub(crate) struct ListEntries {
    pub net: Vec<NetEntry>,
    pub factors: Vec<FactorEntry>,
}

/// Its offsets are relative to the start of the list: bucket starts, prefixes, records, factor rows.
#[derive(Clone, Serialize, Deserialize)]
struct Layout {
    byte_count: usize,
    net_count: u32,
    net_ordinals: RangeInclusive<u32>,
    /// The hash of the keys and the prices, which a merge that drops no row keeps.
    net_hash: u128,
    /// Prices are stored times this, or as their bits if it is 0.
    price_multiplier: f64,
    price_bytes: usize,
    ordinal_bytes: usize,
    factor_count: u32,
    factor_ordinals: RangeInclusive<u32>,
    factor_hash_sum: u64,
}

fn count_buckets(net_count: u32) -> usize {
    net_count.div_ceil(ROWS_PER_BUCKET).max(1) as usize
}

#[inline]
fn compute_bucket(prefix: u32, bucket_count: usize) -> usize {
    ((u64::from(prefix) * bucket_count as u64) >> 32) as usize
}

fn count_bytes(maximum: u64) -> usize {
    (u64::BITS - maximum.leading_zeros()).div_ceil(8) as usize
}

fn find_bounds(ordinals: impl Iterator<Item = u32> + Clone) -> RangeInclusive<u32> {
    ordinals.clone().min().unwrap_or(0)..=ordinals.max().unwrap_or(0)
}

impl ListEntries {
    /// Returns the offset of the list's layout, which follows its rows.
    pub(super) fn write(&mut self, writer: &mut SectionWriter) -> io::Result<usize> {
        let Self { net, factors } = self;
        // The stable sort merges the ascending runs of a merge.
        net.sort_by_key(|entry| (entry.key, entry.ordinal));
        factors.sort_by_key(|entry| entry.ordinal);
        let is_exact = |multiplier: &f64| {
            let mut scaled = net.iter().map(|it| ((it.price * multiplier).round(), it.price));
            scaled.all(|(scaled, price)| scaled < MAX_SCALED_PRICE && scaled / multiplier == price)
        };
        let price_multiplier = (0..=MAX_SCALE).map(|scale| 10_f64.powi(scale)).find(is_exact);
        let encode_price =
            |price: f64| price_multiplier.map_or(price.to_bits(), |it| (price * it).round() as u64);
        let price_bytes =
            count_bytes(net.iter().map(|it| encode_price(it.price)).max().unwrap_or(0));
        let net_ordinals = find_bounds(net.iter().map(|entry| entry.ordinal));
        let ordinal_bytes = count_bytes((net_ordinals.end() - net_ordinals.start()).into());

        let bucket_count = count_buckets(net.len() as u32);
        let (mut bytes, mut start) = (Vec::new(), 0);
        for bucket in 0..=bucket_count {
            let is_earlier = |it: &&NetEntry| compute_bucket(it.key.prefix, bucket_count) < bucket;
            start += net[start..].iter().take_while(is_earlier).count();
            bytes.extend((start as u32).to_le_bytes());
        }
        let prefixes_offset = bytes.len();
        bytes.extend(net.iter().flat_map(|entry| entry.key.prefix.to_le_bytes()));
        let mut hashed = bytes[prefixes_offset..].to_vec();
        for NetEntry { key, ordinal, price } in &*net {
            bytes.extend(key.check);
            bytes.extend(&encode_price(*price).to_le_bytes()[..price_bytes]);
            bytes.extend(&(ordinal - net_ordinals.start()).to_le_bytes()[..ordinal_bytes]);
            hashed.extend(key.check);
            hashed.extend(price.to_le_bytes());
        }
        for entry in &*factors {
            bytes.extend(entry.ordinal.to_le_bytes());
            bytes.extend(entry.content_hash.to_le_bytes());
        }
        let layout = Layout {
            byte_count: bytes.len(),
            net_count: net.len() as u32,
            net_ordinals,
            net_hash: XxHash3_128::oneshot(&hashed),
            price_multiplier: price_multiplier.unwrap_or(0.0),
            price_bytes,
            ordinal_bytes,
            factor_count: factors.len() as u32,
            factor_ordinals: find_bounds(factors.iter().map(|entry| entry.ordinal)),
            factor_hash_sum: factors.iter().map(|it| it.content_hash).fold(0, u64::wrapping_add),
        };
        writer.append_bytes(&bytes)?;
        writer.append_bytes(&postcard::to_stdvec(&layout).map_err(io::Error::other)?)
    }
}

/// Every read is checked, so corrupt bytes cause a panic at worst.
pub(crate) struct ListRows {
    /// From the start of the list to the end of its section.
    bytes: Blob,
    layout: Layout,
    bucket_count: usize,
    prefixes_offset: usize,
    records_offset: usize,
    record_bytes: usize,
}

impl ListRows {
    pub(super) fn open(section: &Blob, layout_offset: usize) -> Self {
        let layout: Layout =
            postcard::from_bytes(&section[layout_offset..]).expect("a list's layout is valid");
        let bucket_count = count_buckets(layout.net_count);
        let prefixes_offset = 4 * (bucket_count + 1);
        Self {
            bytes: section.slice(layout_offset - layout.byte_count..),
            bucket_count,
            prefixes_offset,
            records_offset: prefixes_offset + 4 * layout.net_count as usize,
            record_bytes: IdKey::CHECK_BYTES + layout.price_bytes + layout.ordinal_bytes,
            layout,
        }
    }

    pub fn get_net_count(&self) -> usize {
        self.layout.net_count as usize
    }

    /// A range that has the ordinals of all net rows.
    pub fn get_net_ordinals(&self) -> RangeInclusive<u32> {
        self.layout.net_ordinals.clone()
    }

    /// Equal for lists whose net rows have equal keys and prices.
    pub fn get_net_hash(&self) -> u128 {
        self.layout.net_hash
    }

    #[inline]
    pub fn prefetch_bucket(&self, prefix: u32) {
        prefetch_range(&self.bytes, 4 * compute_bucket(prefix, self.bucket_count), 0);
    }

    /// Returns the positions of the bucket of `prefix`, and starts to load its prefixes.
    #[inline]
    pub fn locate_bucket(&self, prefix: u32) -> Range<usize> {
        let bounds = read_u64(&self.bytes, 4 * compute_bucket(prefix, self.bucket_count));
        let positions = bounds as u32 as usize..(bounds >> 32) as usize;
        prefetch_range(&self.bytes, self.prefixes_offset + 4 * positions.start, 0);
        positions
    }

    /// Returns the positions in `bucket` that have `prefix`, and starts to load their records.
    #[inline]
    pub fn find_prefix(&self, bucket: Range<usize>, prefix: u32) -> Range<usize> {
        let prefixes = &self.bytes[self.prefixes_offset..][4 * bucket.start..4 * bucket.end];
        let (mut start, mut end) = (bucket.start, bucket.start);
        for other in prefixes.as_chunks().0.iter().map(|bytes| u32::from_le_bytes(*bytes)) {
            start += usize::from(other < prefix);
            end += usize::from(other <= prefix);
        }
        if start < end {
            prefetch_range(&self.bytes, self.records_offset + start * self.record_bytes, 16);
        }
        start..end
    }

    #[inline]
    pub fn get_prefix(&self, position: usize) -> u32 {
        read_u32(&self.bytes, self.prefixes_offset + 4 * position)
    }

    #[inline]
    pub fn get_net_entry(&self, position: usize) -> NetEntry {
        let Layout { price_multiplier, price_bytes, ordinal_bytes, .. } = self.layout;
        let record = &self.bytes[self.records_offset + position * self.record_bytes..];
        let (check, rest) = record.split_first_chunk().expect("a record starts with its check");
        // The layout follows the records, so 8 bytes can be read at each field.
        let read_field = |offset, byte_count: usize| {
            read_u64(rest, offset) & u64::MAX.unbounded_shr(64 - 8 * byte_count as u32)
        };
        let price = read_field(0, price_bytes);
        NetEntry {
            key: IdKey { prefix: self.get_prefix(position), check: *check },
            ordinal: self.layout.net_ordinals.start()
                + read_field(price_bytes, ordinal_bytes) as u32,
            price: match price_multiplier {
                0.0 => f64::from_bits(price),
                _ => price as f64 / price_multiplier,
            },
        }
    }

    /// Returns a range that has the ordinals of all factor rows, their count, and the wrapping sum
    /// of their hashes.
    pub fn summarize_factors(&self) -> (RangeInclusive<u32>, u32, u64) {
        let layout = &self.layout;
        (layout.factor_ordinals.clone(), layout.factor_count, layout.factor_hash_sum)
    }

    pub fn iterate_factors(&self) -> impl Iterator<Item = FactorEntry> {
        let start = self.records_offset + self.get_net_count() * self.record_bytes;
        let entries = self.bytes[start..self.layout.byte_count].chunks_exact(FACTOR_ENTRY_BYTES);
        entries.map(|it| FactorEntry { ordinal: read_u32(it, 0), content_hash: read_u64(it, 4) })
    }
}

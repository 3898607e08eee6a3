//! Builds and merges price sections.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use itertools::Itertools;
use lockstep_types::versions::{Format, PRICE_SECTION};
use twox_hash::XxHash3_64;

use super::{OpenSection, SectionFormat};
use crate::parallel::{map_in_parallel, split_range};
use crate::segment::prices::*;
use crate::segment::{DocumentSource, MergeSource, ReadBuffers, SegmentBuilder, SegmentView};
use crate::storage::SectionWriter;
use crate::{Blob, OrdinalMap, extract_document_id};

/// Documents that one thread reads at a time.
const CHUNK_LENGTH: u32 = 1 << 14;
/// A merge holds the entries of one list, half as many for their sort, and two encodings of them.
const MERGE_BYTES_PER_ROW: u64 = 72;

#[derive(Default)]
struct Chunk {
    keys: Vec<IdKey>,
    lists: BTreeMap<ListKey, ListEntries>,
}

fn read_chunk(
    builder: SegmentBuilder,
    source: &impl DocumentSource,
    ordinals: Range<u32>,
) -> Chunk {
    let (settings, buffers) = (&builder.schema.settings, &mut ReadBuffers::default());
    let (mut chunk, mut list, mut list_key) = (Chunk::default(), String::new(), ListKey::new(""));
    for ordinal in ordinals {
        let json = source.read_document(ordinal, buffers);
        if settings.price_list_index.is_some() {
            let id = extract_document_id(json, builder.primary_key);
            chunk.keys.push(IdKey::new(id.unwrap_or_default()));
        }
        // Only a document that was deleted before the format was set can be invalid.
        let format = settings.price_list_format.as_ref();
        let Some(row) = format.and_then(|it| PriceRow::parse(json, it).ok()) else { continue };
        if row.list != list {
            (list, list_key) = (row.list.to_owned(), ListKey::new(row.list));
        }
        let entries = chunk.lists.entry(list_key).or_default();
        match row.rule {
            PriceRule::Net { document_id, price } => {
                entries.net.push(NetEntry { key: IdKey::new(document_id), ordinal, price })
            }
            PriceRule::Factor { factor, group_values } => {
                let content = postcard::to_stdvec(&(factor, group_values));
                let content_hash = XxHash3_64::oneshot(&content.expect("a Vec accepts it"));
                entries.factors.push(FactorEntry { ordinal, content_hash })
            }
        }
    }
    chunk
}

impl SectionFormat for PriceSection {
    const KIND: &'static str = "prices";
    const FORMAT: Format = PRICE_SECTION;

    fn build(
        builder: SegmentBuilder,
        source: &impl DocumentSource,
        writer: &mut SectionWriter,
    ) -> io::Result<()> {
        let ranges = split_range(0..source.document_count(), CHUNK_LENGTH);
        let chunks = map_in_parallel(ranges, |ordinals| {
            writer.check_cancellation().map(|()| read_chunk(builder, source, ordinals))
        })?;
        let keys = chunks.iter().flat_map(|chunk| chunk.keys.iter().copied());
        let mut section = PriceSectionWriter::new(writer, keys)?;
        let mut lists = BTreeMap::<_, ListEntries>::new();
        for (key, entries) in chunks.into_iter().flat_map(|chunk| chunk.lists) {
            let list = lists.entry(key).or_default();
            list.net.extend(entries.net);
            list.factors.extend(entries.factors);
        }
        lists.into_iter().try_for_each(|(key, entries)| section.add_list(key, entries))?;
        section.finish()
    }

    fn merge(
        builder: SegmentBuilder,
        source: &MergeSource,
        writer: &mut SectionWriter,
    ) -> io::Result<()> {
        let is_catalog = builder.schema.settings.price_list_index.is_some();
        let keys = (0..if is_catalog { source.document_count() } else { 0 }).map(|ordinal| {
            let (input, ordinal) = source.locate_document(ordinal);
            input.get_price_section().get_key(ordinal)
        });
        let mut section = PriceSectionWriter::new(writer, keys)?;
        let inputs = source.inputs.iter().map(SegmentView::get_price_section);
        for key in inputs.clone().map(Self::iterate_lists).kmerge().dedup() {
            let mut entries = ListEntries::default();
            for (index, input) in inputs.clone().enumerate() {
                let Some(rows) = input.find_list(key) else { continue };
                let map = source.map.get_input_map(index);
                let map_ordinal =
                    |ordinal| Some(map[ordinal as usize]).filter(|&it| it != OrdinalMap::DELETED);
                let net = (0..rows.get_net_count()).map(|position| rows.get_net_entry(position));
                entries.net.extend(
                    net.filter_map(|it| Some(NetEntry { ordinal: map_ordinal(it.ordinal)?, ..it })),
                );
                entries.factors.extend(rows.iterate_factors().filter_map(|it| {
                    Some(FactorEntry { ordinal: map_ordinal(it.ordinal)?, ..it })
                }));
            }
            section.add_list(key, entries)?;
        }
        section.finish()
    }

    fn estimate_merge_heap(inputs: &[SegmentView]) -> u64 {
        let sections = inputs.iter().filter_map(|input| Some(&input.prices.as_ref()?.reader));
        let find_largest_list = |section: &Self| {
            let lists = section.iterate_lists().filter_map(|key| section.find_list(key));
            lists.map(|rows| rows.get_net_count() as u64).max()
        };
        sections.filter_map(find_largest_list).sum::<u64>() * MERGE_BYTES_PER_ROW
    }

    fn open(bytes: Blob) -> io::Result<Self> {
        Self::open(bytes)
    }

    fn get_section(segment: &SegmentView) -> &OpenSection<Self> {
        segment.prices.as_ref().expect("the index has `priceListFormat` or `priceListIndex`")
    }
}

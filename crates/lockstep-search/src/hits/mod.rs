//! Renders hits. Stored JSON text is copied, so numbers keep their digits.

mod codes;
mod crop;
mod formatter;
mod matcher;
mod paths;
mod prefilter;
mod projection;
mod text_match;

use lockstep_index::IndexView;
use lockstep_index::columns::ElementWriter;
use lockstep_types::{ApiError, WorkContext};

use self::formatter::{Formatter, PositionCollector};
use self::matcher::Matcher;
use self::projection::Projector;
pub(crate) use self::projection::{AttributeSet, AttributeWriter};
use crate::json::{write_key, write_member, write_separator};
use crate::ranking::{RankedHit, Ranking};
use crate::request::HitOptions;
use crate::response_size::check_response_size;

/// The work of decompressing and copying one byte of a document.
pub(crate) const READ_BYTE_UNITS: u64 = 1;
/// The work, for each byte of a document, of visiting all its scalars.
const TRAVERSED_BYTE_UNITS: u64 = 4;

/// Writes the hits of one ranking.
pub(crate) struct HitWriter<'a> {
    index: &'a IndexView,
    ranking: &'a Ranking<'a>,
    options: &'a HitOptions,
    attribute_writer: AttributeWriter<'a>,
    formatter: Option<Projector<Formatter<'a>>>,
    position_collector: Option<Projector<PositionCollector<'a>>>,
    /// Each with the buffer of its result.
    element_writers: Vec<(ElementWriter<'a>, String)>,
    document_buffer: Vec<u8>,
    work: &'a WorkContext,
}

impl<'a> HitWriter<'a> {
    pub fn new(
        index: &'a IndexView,
        ranking: &'a Ranking<'a>,
        options: &'a HitOptions,
        work: &'a WorkContext,
    ) -> Self {
        let displayed = AttributeSet::new(Some(&index.settings().displayed_attributes))
            .exclude(&options.excluded);
        let attribute_sets =
            [displayed, AttributeSet::new(options.attributes_to_retrieve.as_deref())];
        let create_matcher = || Matcher::new(ranking.get_query(), index, work);
        Self {
            index,
            ranking,
            options,
            attribute_writer: AttributeWriter::new(attribute_sets),
            formatter: Formatter::new(index, options, attribute_sets, create_matcher)
                .map(Projector::new),
            position_collector: options.show_matches_position.then(|| {
                Projector::new(PositionCollector {
                    displayed,
                    matcher: create_matcher(),
                    positions: Default::default(),
                    size_bytes: 0,
                })
            }),
            element_writers: (options.element_filters.iter())
                .map(|(array, filter)| (ElementWriter::new(index, array, filter), String::new()))
                .collect(),
            document_buffer: Vec::new(),
            work,
        }
    }

    /// Appends `hit` to an array.
    pub fn write_hit(&mut self, hit: &RankedHit, output: &mut Vec<u8>) -> Result<(), ApiError> {
        let mut document = self.index.segments()[hit.segment]
            .read_priced_document(hit.ordinal, &mut self.document_buffer);
        for (writer, buffer) in &mut self.element_writers {
            self.work.charge_units(document.len() as u64 * TRAVERSED_BYTE_UNITS)?;
            buffer.clear();
            writer.write_document((hit.segment, hit.ordinal), document, buffer);
            document = buffer;
        }
        let traversal_count =
            u64::from(self.formatter.is_some()) + u64::from(self.position_collector.is_some());
        let byte_units = READ_BYTE_UNITS + traversal_count * TRAVERSED_BYTE_UNITS;
        self.work.charge_units(document.len() as u64 * byte_units)?;
        write_separator(output);
        self.attribute_writer.write_document(document, output);
        let comparison_units = self.attribute_writer.take_comparison_units();
        if comparison_units > 0 {
            self.work.charge_units(comparison_units * (1 + traversal_count))?;
        }
        // Reopens the object.
        output.pop();
        if let Some(formatter) = &mut self.formatter {
            let member_start = output.len();
            write_key(output, "_formatted");
            let value_start = output.len();
            formatter.write_document(document, output);
            formatter.projection.matcher.check_work()?;
            if &output[value_start..] == b"{}" {
                output.truncate(member_start);
            }
        }
        if let Some(collector) = &mut self.position_collector {
            collector.write_document(document, &mut Vec::new());
            collector.projection.matcher.check_work()?;
            collector.projection.write_positions(output);
        }
        if self.options.show_ranking_score {
            write_member(output, "_rankingScore", &self.ranking.get_score(hit));
        }
        if self.options.show_ranking_score_details {
            write_member(output, "_rankingScoreDetails", &self.ranking.render_score_details(hit));
        }
        output.push(b'}');
        check_response_size(output)
    }
}

/// Whether a live document has a top-level field that is `path` or could contain it.
pub(crate) fn may_have_path(index: &IndexView, path: &str) -> bool {
    let mut ends = path.match_indices('.').map(|(end, _)| end).chain([path.len()]);
    ends.any(|end| index.field_distribution().contains_key(&path[..end]))
        || index.get_priced_attribute() == Some(path)
}

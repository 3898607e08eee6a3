//! A brute-force model of docs/vehicles.md, on the JSON of the documents.

use std::collections::BTreeSet;

use itertools::{Itertools, iproduct};
use serde_json::Value;

/// The years in which the model looks for a value of a range.
const YEARS: std::ops::Range<i64> = 1850..2250;

#[derive(Clone)]
pub enum Condition {
    Equals(&'static str, String),
    /// An operator and a bound.
    Year(&'static str, f64),
    Shop(u64),
    Not(Box<Self>),
    Or(Vec<Self>),
    And(Vec<Self>),
    /// `fits.{...}` with these operands of `AND`.
    Braces(Vec<Self>),
}

/// Lists the objects in `fits`, which may be one object or nested arrays.
pub fn list_elements(value: &Value) -> Vec<&Value> {
    match value {
        Value::Array(values) => values.iter().flat_map(list_elements).collect(),
        Value::Object(fields) if !fields.is_empty() => vec![value],
        _ => Vec::new(),
    }
}

/// Returns `None` for text, and `Some(None)` for an open bound.
fn read_bound(value: &Value) -> Option<Option<f64>> {
    match value {
        Value::Null => Some(None),
        Value::String(text) if text.is_empty() => Some(None),
        Value::String(text) => text.parse().ok().map(Some),
        number => Some(number.as_f64()),
    }
}

pub fn list_bounds(element: &Value) -> impl Iterator<Item = f64> {
    ["yearFrom", "yearTo"].into_iter().filter_map(|name| read_bound(&element[name]).flatten())
}

fn list_years(element: &Value) -> std::ops::RangeInclusive<i64> {
    let bounds = read_bound(&element["yearFrom"]).zip(read_bound(&element["yearTo"]));
    let (lower, upper) = bounds.unwrap_or((Some(1.0), Some(0.0)));
    lower.map_or(YEARS.start, |it| it.ceil() as i64)
        ..=upper.map_or(YEARS.end, |it| it.floor() as i64)
}

/// Returns the values of an element that the facet `fits.{name}` counts.
pub fn list_facet_values(element: &Value, name: &str) -> BTreeSet<String> {
    if name != "year" {
        return element[name].as_str().map(str::to_owned).into_iter().collect();
    }
    let years = list_years(element);
    let is_open = *years.start() == YEARS.start || *years.end() == YEARS.end;
    let is_bound = |year: &i64| [years.start(), years.end()].contains(&year);
    let counted = years.clone().filter(|year| !is_open || is_bound(year));
    counted.filter(|it| ![YEARS.start, YEARS.end].contains(it)).map(|it| it.to_string()).collect()
}

impl Condition {
    pub fn format_text(&self, prefix: &str) -> String {
        let join = |operands: &[Self], prefix, operator| {
            operands.iter().map(|it| it.format_text(prefix)).join(operator)
        };
        match self {
            Self::Equals(name, value) => format!("{prefix}{name} = '{value}'"),
            Self::Year(operator, year) => format!("{prefix}year {operator} {year}"),
            Self::Shop(shop) => format!("shop = {shop}"),
            Self::Not(operand) => format!("NOT ({})", operand.format_text(prefix)),
            Self::Or(operands) => format!("({})", join(operands, prefix, " OR ")),
            Self::And(operands) => format!("({})", join(operands, prefix, " AND ")),
            Self::Braces(operands) => format!("fits.{{{}}}", join(operands, "", " AND ")),
        }
    }

    pub fn matches_element(&self, element: &Value) -> bool {
        match self {
            Self::Equals(name, value) => element[name] == **value,
            Self::Year(operator, bound) => list_years(element).any(|year| match *operator {
                "=" => year as f64 == *bound,
                "<" => (year as f64) < *bound,
                _ => year as f64 >= *bound,
            }),
            Self::Shop(_) => unreachable!("no element has a shop"),
            Self::Not(operand) => !operand.matches_element(element),
            Self::Or(operands) => operands.iter().any(|it| it.matches_element(element)),
            Self::And(operands) | Self::Braces(operands) => {
                operands.iter().all(|it| it.matches_element(element))
            }
        }
    }

    /// Returns the disjunctive normal form. It does not look into braces and negations.
    fn list_alternatives(&self) -> Vec<Vec<Self>> {
        match self {
            Self::Or(operands) => operands.iter().flat_map(Self::list_alternatives).collect(),
            Self::And(operands) => {
                let lists = operands.iter().map(Self::list_alternatives);
                lists.multi_cartesian_product().map(|parts| parts.concat()).collect()
            }
            _ => vec![vec![self.clone()]],
        }
    }

    fn is_element_condition(&self) -> bool {
        match self {
            Self::Shop(_) | Self::Not(_) => false,
            Self::Or(operands) => operands.iter().all(Self::is_element_condition),
            _ => true,
        }
    }

    /// Lists the braces that are not negated.
    fn list_braces(&self) -> Vec<&Self> {
        match self {
            Self::Braces(_) => vec![self],
            Self::Or(operands) => operands.iter().flat_map(Self::list_braces).collect(),
            _ => Vec::new(),
        }
    }
}

/// The operands of the top-level `AND` of each filter of a search.
#[derive(Clone, Default)]
pub struct Filters {
    pub tenant: Vec<Condition>,
    pub request: Vec<Condition>,
    pub query: Vec<Condition>,
    /// The token has `matchedElements`.
    pub hides_elements: bool,
}

impl Filters {
    pub fn keep_tenant(&self) -> Self {
        Self { tenant: self.tenant.clone(), ..Self::default() }
    }

    /// Lists the sets of top-level conditions of which each needs one element.
    fn list_groups(&self) -> Vec<Vec<&Condition>> {
        let mut groups = vec![Vec::new()];
        for filter in [&self.tenant, &self.request, &self.query] {
            let conditions = filter.iter().filter(|it| it.is_element_condition());
            let (dotted, mut braced): (Vec<_>, Vec<_>) =
                conditions.map(Some).partition(|it| it.unwrap().list_braces().is_empty());
            braced.resize(braced.len().max(1), None);
            let extend_group = |(group, braces): (Vec<_>, _)| {
                group.into_iter().chain(dotted.iter().copied().chain([braces]).flatten()).collect()
            };
            groups = groups.into_iter().cartesian_product(braced).map(extend_group).collect();
        }
        groups.retain(|group| !group.is_empty());
        groups
    }

    /// Returns `None` if no condition selects elements.
    pub fn select_elements<'d>(&self, document: &'d Value) -> Option<Vec<&'d Value>> {
        let mut groups = self.list_groups();
        if groups.is_empty() {
            let braces = self.tenant.iter().chain(&self.request).flat_map(Condition::list_braces);
            groups = braces.map(|it| vec![it]).collect();
        }
        let mut elements = self.list_visible(document);
        elements
            .retain(|it| groups.iter().any(|group| group.iter().all(|c| c.matches_element(it))));
        (!groups.is_empty()).then_some(elements)
    }

    pub fn list_visible<'d>(&self, document: &'d Value) -> Vec<&'d Value> {
        match self.hides_elements {
            true => self.keep_tenant().select_elements(document).unwrap(),
            false => list_elements(&document["fits"]),
        }
    }

    pub fn matches_document(&self, document: &Value) -> bool {
        self.matches_elements(document, &self.list_visible(document))
    }

    /// The conditions that are not the tenant's read only the `visible` elements of `document`.
    fn matches_elements(&self, document: &Value, visible: &[&Value]) -> bool {
        let all = list_elements(&document["fits"]);
        let [tenant, request, query] = [&self.tenant, &self.request, &self.query]
            .map(|it| Condition::And(it.clone()).list_alternatives());
        iproduct!(tenant, request, query).any(|(tenant, request, query)| {
            let is_requested = request.iter().chain(&query).any(Condition::is_element_condition);
            let elements = if is_requested { visible } else { &all };
            let matches_other = |condition: &Condition, elements: &[&Value]| match condition {
                Condition::Shop(shop) => document["shop"] == *shop,
                Condition::Not(operand) => {
                    let negated = Self { request: vec![(**operand).clone()], ..Self::default() };
                    !negated.matches_elements(document, elements)
                }
                _ => true,
            };
            let has_element = |group: &Vec<&Condition>| {
                elements.iter().any(|element| group.iter().all(|it| it.matches_element(element)))
            };
            tenant.iter().all(|it| matches_other(it, &all))
                && request.iter().all(|it| matches_other(it, visible))
                && Self { tenant, request, query, ..*self }.list_groups().iter().all(has_element)
        })
    }
}

/// Returns the condition that `words` spell, and the other words. Each value is one lowercase word and
/// belongs to one field.
pub fn interpret_words(
    words: &[String],
    documents: &[Value],
    filters: &Filters,
) -> (Vec<Condition>, Vec<String>) {
    let tenant = filters.keep_tenant();
    let documents = documents.iter().filter(|document| tenant.matches_document(document));
    let documents = Vec::from_iter(documents.map(|it| (it, filters.list_visible(it))));
    let elements = || documents.iter().flat_map(|(_, elements)| elements.iter().copied());
    let read_word = |(position, word): (usize, &String)| {
        let is_common = |condition: &Condition| {
            let titled = documents.iter().filter(|(document, _)| {
                document["name"].as_str().unwrap().split(' ').contains(&word.as_str())
            });
            let fits =
                titled.map(|(_, it)| it.iter().any(|it| condition.matches_element(it))).counts();
            fits.get(&false) > fits.get(&true)
        };
        if let Ok(year) = word.parse::<f64>() {
            let bounds = elements().flat_map(list_bounds).minmax().into_option();
            let is_optional = !bounds.is_some_and(|it| (it.0..=it.1).contains(&year));
            let condition = Condition::Year("=", year);
            let is_text = is_optional && is_common(&condition);
            return (!is_text).then_some(Mention {
                position,
                name: "year",
                condition,
                is_optional,
            });
        }
        let (name, value) =
            elements().cartesian_product(["make", "model"]).find_map(|(it, name)| {
                Some((name, it[name].as_str().filter(|value| value.eq_ignore_ascii_case(word))?))
            })?;
        let condition = Condition::Equals(name, value.to_owned());
        Some(Mention { position, name, is_optional: is_common(&condition), condition })
    };
    let mentions = Vec::from_iter(words.iter().enumerate().filter_map(read_word));
    let required = || mentions.iter().filter(|it| !it.is_optional);
    let is_reading = |reading: &Vec<&Mention>| {
        let has_make_and_model = reading.iter().filter(|it| it.name != "year").count() == 2;
        let is_usable = |it: &&Mention| {
            !it.is_optional
                || it.name == "year"
                || has_make_and_model && required().all(|other| other.name != it.name)
        };
        let is_accounted_for = |other: &Mention| {
            let is_preferred = |it: &Mention| {
                let is_first = it.position <= other.position;
                if has_make_and_model || it.position == other.position {
                    return true;
                } else if it.name == "year" {
                    return is_first || !it.is_optional;
                }
                let year = reading.iter().find(|it| it.name == "year").unwrap().position;
                let (earlier, later) =
                    (it.position.min(other.position), it.position.max(other.position));
                let is_later_preferred = words[later].len() > words[earlier].len()
                    && later.abs_diff(year) <= earlier.abs_diff(year);
                is_first != is_later_preferred
            };
            reading.iter().any(|it| it.name == other.name && is_preferred(it))
        };
        reading.iter().map(|it| it.name).all_unique()
            && reading.iter().all(is_usable)
            && required().all(is_accounted_for)
            && elements().any(|element| reading.iter().all(|it| it.matches_element(element)))
    };
    let subsets = [3, 2].into_iter().flat_map(|count| mentions.iter().combinations(count));
    let readings = Vec::from_iter(subsets.filter(is_reading));
    let Some(first) = readings.first() else { return (Vec::new(), words.to_vec()) };
    // Alternatives have the same make and the same optional words.
    let list_fixed_positions = |reading: &[&Mention]| {
        let fixed = reading.iter().filter(|it| it.is_optional || it.name == "make");
        Vec::from_iter(fixed.map(|it| it.position))
    };
    let alternatives = (readings.iter())
        .filter(|it| list_fixed_positions(it) == list_fixed_positions(first))
        .map(|reading| Condition::And(reading.iter().map(|it| it.condition.clone()).collect()));
    let mut alternatives = Vec::from_iter(alternatives);
    // Without a make, the other models of the first one's make match too.
    let model = first
        .iter()
        .find(|it| it.name == "model")
        .filter(|_| first.iter().all(|it| it.name != "make"));
    let list_makes = |model: &Mention| {
        BTreeSet::from_iter(
            elements().filter(|it| model.matches_element(it)).filter_map(|it| it["make"].as_str()),
        )
    };
    for (model, other) in
        model.into_iter().cartesian_product(required().filter(|it| it.name == "model"))
    {
        let years =
            readings.iter().filter(|it| list_fixed_positions(it) == list_fixed_positions(first));
        let years =
            years.flatten().filter(|it| it.name == "year" && other.position != model.position);
        for (make, year) in
            (&list_makes(model) & &list_makes(other)).into_iter().cartesian_product(years)
        {
            let make = Condition::Equals("make", make.to_owned());
            alternatives.push(Condition::And(vec![
                make,
                other.condition.clone(),
                year.condition.clone(),
            ]));
        }
    }
    let is_text = |at: usize| first.iter().copied().chain(required()).all(|it| it.position != at);
    let text = words.iter().enumerate().filter(|(at, _)| is_text(*at));
    (vec![Condition::Or(alternatives)], text.map(|(_, word)| word.clone()).collect())
}

struct Mention {
    position: usize,
    name: &'static str,
    condition: Condition,
    /// An ordinary word, or a number outside the stored bounds.
    is_optional: bool,
}

impl Mention {
    fn matches_element(&self, element: &Value) -> bool {
        let is_near_bound = match self.condition {
            Condition::Year(_, year) if self.is_optional => {
                let years = list_years(element);
                [years.start(), years.end()].iter().any(|&&end| (end as f64 - year).abs() <= 30.0)
            }
            _ => true,
        };
        is_near_bound && self.condition.matches_element(element)
    }
}

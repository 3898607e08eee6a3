//! The elements of `rankingRules`.

use std::fmt;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(into = "String", try_from = "String")]
pub enum RankingRule {
    Words,
    Typo,
    Proximity,
    /// `AttributeRank` followed by `WordPosition`.
    Attribute,
    AttributeRank,
    Sort,
    WordPosition,
    Exactness,
    Ascending(String),
    Descending(String),
}

impl RankingRule {
    pub const DEFAULTS: [Self; 7] = [
        Self::Words,
        Self::Typo,
        Self::Proximity,
        Self::AttributeRank,
        Self::Sort,
        Self::WordPosition,
        Self::Exactness,
    ];

    /// The attribute of a custom rule.
    pub fn attribute(&self) -> Option<&str> {
        match self {
            Self::Ascending(attribute) | Self::Descending(attribute) => Some(attribute),
            _ => None,
        }
    }
}

impl fmt::Display for RankingRule {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.attribute().unwrap_or_default())?;
        formatter.write_str(match self {
            Self::Words => "words",
            Self::Typo => "typo",
            Self::Proximity => "proximity",
            Self::Attribute => "attribute",
            Self::AttributeRank => "attributeRank",
            Self::Sort => "sort",
            Self::WordPosition => "wordPosition",
            Self::Exactness => "exactness",
            Self::Ascending(_) => ":asc",
            Self::Descending(_) => ":desc",
        })
    }
}

impl From<RankingRule> for String {
    fn from(rule: RankingRule) -> Self {
        rule.to_string()
    }
}

impl TryFrom<String> for RankingRule {
    type Error = String;

    fn try_from(name: String) -> Result<Self, String> {
        let rule = match name.rsplit_once(':') {
            Some(("", _)) => None,
            Some((attribute, "asc")) => Some(Self::Ascending(attribute.to_owned())),
            Some((attribute, "desc")) => Some(Self::Descending(attribute.to_owned())),
            _ => Self::DEFAULTS
                .into_iter()
                .chain([Self::Attribute])
                .find(|rule| rule.to_string() == name),
        };
        let rule = rule.ok_or_else(|| {
            format!(
                "`{name}` ranking rule is invalid. Valid ranking rules are words, typo, sort, \
                 proximity, attribute, exactness and custom ranking rules."
            )
        })?;
        match rule.attribute().and_then(|attribute| attribute.split('(').next()) {
            Some(
                keyword
                @ ("_geo" | "_geoPoint" | "_geoRadius" | "_geoBoundingBox" | "_geoDistance"),
            ) => Err(format!(
                "`{keyword}` is a reserved keyword and thus can't be used as a ranking rule"
            )),
            _ => Ok(rule),
        }
    }
}

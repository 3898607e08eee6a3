//! The rules of `localizedAttributes`, and language codes.

use std::str::FromStr;

use itertools::Itertools;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// The ISO 639-1 and ISO 639-3 code of each accepted language.
const LANGUAGE_CODES: &str = "af afr ak aka am amh ar ara az aze be bel bg bul bn ben ca cat \
    cs ces cy cym da dan de deu el ell en eng eo epo es spa et est fa pes fa fas fi fin fr fra \
    gu guj he heb hi hin hr hrv hu hun hy hye id ind it ita ja jpn jv jav ka kat km khm kn kan \
    ko kor la lat lt lit lv lav mk mkd ml mal mr mar my mya nb nob ne nep nl nld or ori pa pan \
    pl pol pt por ro ron ru rus si sin sk slk sl slv sn sna sr srp sv swe ta tam te tel th tha \
    tk tuk tl tgl tr tur uk ukr ur urd uz uzb vi vie yi yid zh zho zh cmn zu zul";

/// A language. It is serialized in the spelling that it was parsed from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(into = "&'static str")]
pub struct Locale {
    spelling: &'static str,
    code: &'static str,
}

impl Locale {
    /// The ISO 639-3 code, such as `deu`.
    pub fn get_code(self) -> &'static str {
        self.code
    }
}

impl FromStr for Locale {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let codes = Vec::from_iter(LANGUAGE_CODES.split(' '));
        match codes.iter().position(|code| *code == text) {
            Some(index) => Ok(Self { spelling: codes[index], code: codes[index | 1] }),
            None => Err(format!(
                "Unknown value `{text:.50}`, expected one of `{}`",
                std::collections::BTreeSet::from_iter(codes).into_iter().join("`, `")
            )),
        }
    }
}

impl From<Locale> for &'static str {
    fn from(locale: Locale) -> Self {
        locale.spelling
    }
}

impl<'de> Deserialize<'de> for Locale {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
    }
}

/// One element of `localizedAttributes`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields, rename_all = "camelCase", expecting = "an object")]
pub struct LocalizedRule {
    pub attribute_patterns: Vec<String>,
    #[schemars(with = "Vec<String>")]
    pub locales: Vec<Locale>,
}

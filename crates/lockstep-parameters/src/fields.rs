//! The declaration of an object's parameters, which either reads them or describes them.

use lockstep_types::{ApiError, ErrorCode};
use serde_json::{Map, Value, json};

use crate::parameter::{FromParameter, Location, Parameter, Rejection};

/// A JSON object or a query string with a fixed set of names. An absent one keeps its default.
pub trait Parameters: Default {
    fn declare_fields(&mut self, fields: &mut Fields<'_>);
}

/// Ordered by precedence: of several errors, the first of the earliest kind is reported.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum ErrorKind {
    Immutable,
    Unknown,
    Invalid,
    Missing,
}

#[derive(Default)]
struct Description {
    properties: Map<String, Value>,
    required_names: Vec<&'static str>,
    unsupported_names: Vec<&'static str>,
}

#[derive(Default)]
pub struct Fields<'a> {
    /// The members that no declaration has read yet.
    members: Vec<(String, Value)>,
    /// `None` for a query string.
    parent: Option<&'a Location<'a>>,
    /// The last declared name, and whether the input has it.
    last_field: (&'static str, bool),
    error: Option<(ErrorKind, ApiError)>,
    /// Present if the fields are being described instead of read.
    description: Option<Description>,
}

impl Fields<'_> {
    pub fn add<T: FromParameter>(
        &mut self,
        name: &'static str,
        target: &mut T,
        code: ErrorCode,
    ) -> &mut Self {
        self.add_with(name, target, code, Ok)
    }

    /// Sets `target` to `Some` if the input has `name`. Only a `T` that is an `Option` accepts `null`.
    pub fn add_some<T: FromParameter>(
        &mut self,
        name: &'static str,
        target: &mut Option<T>,
        code: ErrorCode,
    ) -> &mut Self {
        self.add_with(name, target, code, |value| Ok(Some(value)))
    }

    /// Reads a `T`, which `convert` validates and converts.
    pub fn add_with<T: FromParameter, U>(
        &mut self,
        name: &'static str,
        target: &mut U,
        code: ErrorCode,
        convert: impl FnOnce(T) -> Result<U, Rejection>,
    ) -> &mut Self {
        if let Some(description) = &mut self.description {
            description.properties.insert(name.to_owned(), T::build_schema());
        }
        if let Some(value) = self.take_member(name) {
            let location = match self.parent {
                Some(parent) => Location::Member(parent, name),
                None => Location::Query(name),
            };
            match (Parameter { value, code, location }).convert(convert) {
                Ok(value) => *target = value,
                Err(error) => self.record_error(ErrorKind::Invalid, error),
            }
        }
        self
    }

    /// Fails with `code` if the input lacks the last declared name.
    pub fn require(&mut self, code: ErrorCode) -> &mut Self {
        let (name, is_present) = self.last_field;
        if let Some(description) = &mut self.description {
            description.required_names.push(name);
        } else if !is_present {
            let message = format!("Missing {}", self.describe_name(name));
            self.record_error(ErrorKind::Missing, ApiError::new(code, message));
        }
        self
    }

    /// Documents the last declared name.
    pub fn describe(&mut self, text: &'static str) -> &mut Self {
        if let Some(description) = &mut self.description {
            description.properties[self.last_field.0]["description"] = text.into();
        }
        self
    }

    /// Accepts only the values that leave these features off, which SDKs send by default.
    pub fn add_unsupported(&mut self, names: &[&'static str]) {
        if let Some(description) = &mut self.description {
            description.unsupported_names.extend(names);
        }
        for name in names {
            match self.take_member(name) {
                None | Some(Value::Null | Value::Bool(false)) => {}
                Some(Value::Array(elements)) if elements.is_empty() => {}
                Some(text) if self.parent.is_none() && text == "false" => {}
                Some(_) => {
                    let message = format!("The parameter `{name}` is not supported.");
                    let error = ApiError::new(ErrorCode::FeatureNotSupported, message);
                    self.record_error(ErrorKind::Invalid, error);
                }
            }
        }
    }

    /// Refuses a field of the resource that an update cannot change.
    pub fn add_immutable(&mut self, name: &'static str, code: ErrorCode) {
        if self.take_member(name).is_some() {
            let error = ApiError::new(code, format!("Immutable field `{name}`"));
            self.record_error(ErrorKind::Immutable, error);
        }
    }

    fn take_member(&mut self, name: &'static str) -> Option<Value> {
        let position = self.members.iter().position(|(candidate, _)| candidate == name);
        self.last_field = (name, position.is_some());
        Some(self.members.remove(position?).1)
    }

    fn record_error(&mut self, kind: ErrorKind, error: ApiError) {
        if self.error.as_ref().is_none_or(|(recorded_kind, _)| kind < *recorded_kind) {
            self.error = Some((kind, error));
        }
    }

    fn describe_name(&self, name: &str) -> String {
        match self.parent {
            None => format!("parameter `{name:.200}`"),
            Some(Location::Body) => format!("field `{name:.200}`"),
            Some(parent) => format!("field `{name:.200}` inside `{parent}`"),
        }
    }
}

fn describe_fields<T: Parameters>() -> Description {
    let mut fields = Fields { description: Some(Description::default()), ..Fields::default() };
    T::default().declare_fields(&mut fields);
    fields.description.unwrap_or_default()
}

/// Returns every name that `T` accepts, including those of unsupported features.
pub fn list_names<T: Parameters>() -> Vec<String> {
    let Description { properties, unsupported_names, .. } = describe_fields::<T>();
    properties.keys().cloned().chain(unsupported_names.into_iter().map(str::to_owned)).collect()
}

pub(crate) fn read_members<T: Parameters>(
    members: Vec<(String, Value)>,
    parent: Option<&Location<'_>>,
) -> Result<T, ApiError> {
    let (mut target, mut fields) = (T::default(), Fields { members, parent, ..Fields::default() });
    target.declare_fields(&mut fields);
    if let Some((name, _)) = fields.members.first() {
        let message = format!("Unknown {}", fields.describe_name(name));
        fields.record_error(ErrorKind::Unknown, ApiError::new(ErrorCode::BadRequest, message));
    }
    let Some((kind, mut error)) = fields.error else { return Ok(target) };
    if kind <= ErrorKind::Unknown {
        let names = Vec::from_iter(describe_fields::<T>().properties.keys().cloned());
        error.message += &format!(": expected one of `{}`", names.join("`, `"));
    }
    Err(error)
}

impl<T: Parameters> FromParameter for T {
    fn read(parameter: Parameter<'_>) -> Result<Self, ApiError> {
        let Value::Object(members) = parameter.value else {
            return Err(parameter.create_type_error("an object"));
        };
        read_members(members.into_iter().collect(), Some(&parameter.location))
    }

    fn build_schema() -> Value {
        let Description { properties, required_names, .. } = describe_fields::<T>();
        json!({"type": "object", "properties": properties, "required": required_names})
    }
}

#[cfg(test)]
mod tests {
    use lockstep_types::ErrorCode::*;

    use super::*;
    use crate::{parse_body, parse_query};

    #[derive(Debug, Default, PartialEq)]
    struct Swap {
        indexes: Vec<String>,
        rename: bool,
    }

    impl Parameters for Swap {
        fn declare_fields(&mut self, fields: &mut Fields<'_>) {
            fields
                .add("indexes", &mut self.indexes, InvalidSwapIndexes)
                .require(MissingSwapIndexes);
            fields.add("rename", &mut self.rename, InvalidSwapRename).describe("Renames.");
            fields.add_unsupported(&["vector"]);
        }
    }

    #[test]
    fn errors_have_the_code_and_location_of_their_field() {
        for (body, code, expected_text) in [
            (r#"[{"indexes": ["a", 1]}]"#, InvalidSwapIndexes, "at `[0].indexes[1]`"),
            (r#"[{"rename": "true"}]"#, InvalidSwapRename, "expected a boolean"),
            (r#"[{}]"#, MissingSwapIndexes, "Missing field `indexes` inside `[0]`"),
            (r#"[{"rename": 1, "other": 1}]"#, BadRequest, "one of `indexes`, `rename`"),
            (r#"[{"indexes": [], "vector": [1]}]"#, FeatureNotSupported, "`vector`"),
            (r#"[{"rename": true, "rename": false}]"#, MalformedPayload, "repeated key `rename`"),
        ] {
            let error = parse_body::<Vec<Swap>>(body.as_bytes()).unwrap_err();
            assert!(error.code == code && error.message.contains(expected_text), "{error:?}");
        }
    }

    #[test]
    fn one_declaration_serves_query_strings_and_the_schema() {
        let pairs = [("indexes", "a, b"), ("rename", "True"), ("vector", "false")];
        let swap = parse_query(&pairs.map(|(name, value)| (name.into(), value.into())));
        assert_eq!(swap, Ok(Swap { indexes: vec!["a".into(), "b".into()], rename: true }));
        let expected = json!({"type": "object", "required": ["indexes"], "properties": {
            "indexes": {"type": "array", "items": {"type": "string"}},
            "rename": {"type": "boolean", "description": "Renames."},
        }});
        assert_eq!(Swap::build_schema(), expected);
    }
}

//! Reads `mappings`: the fields, and the columns that they read.

use serde_json::Value;
use snapdex_schema::{
    Column, ColumnId, ColumnType, Field, FieldOptions, FieldType, Mapping, Origin, PrimaryKey,
    Result,
};

use super::{analysis_options, column};
use crate::limits::MAX_FIELDS;
use crate::options::{JsonOptions, choice, finite, flag, object, text};

const FIELD_OPTIONS: &str =
    "type fields scaling_factor doc_values store eager_global_ordinals collation";

/// The fields that have been read so far, and their columns.
struct MappingReader<'a> {
    table: &'a [Column],
    columns: Vec<Column>,
    fields: Vec<Field>,
}

pub fn mapping(key: PrimaryKey, table: &[Column], mappings: &Value) -> Result<Mapping> {
    let options =
        JsonOptions::new("mappings", mappings, "properties _source _meta dynamic collation")?;
    options.read("dynamic", |name, value| choice(name, value, &[("strict", ()), ("false", ())]))?;
    let source = match options.get("_source") {
        Some(source) => JsonOptions::new("_source", source, "enabled")?.read("enabled", flag)?,
        None => None,
    };
    let mut reader = MappingReader { table, columns: Vec::new(), fields: Vec::new() };
    for (name, property) in options.read("properties", object)?.into_iter().flatten() {
        reader.property(name, property)?;
    }
    analysis_options::copy_origins(&mut reader.fields)?;
    // Only the target of a `copy_to` needs no column.
    if let Some(field) = reader.fields.iter().find(|field| field.origins.is_empty()) {
        column(table, &field.name)?;
    }
    let mapping = Mapping::new(key, reader.columns, reader.fields, source.unwrap_or(true));
    Ok(Mapping { is_bytewise: is_bytewise(options)?, ..mapping })
}

fn is_bytewise(options: JsonOptions) -> Result<bool> {
    options.only("collation", "C")?;
    Ok(options.get("collation").is_some())
}

impl MappingReader<'_> {
    fn property(&mut self, name: &str, property: &Value) -> Result<()> {
        if matches!(name, "_id" | "_score" | "_doc") {
            refuse!("[{name}] is a reserved name, and cannot be a field");
        }
        let options = field_options(name, property)?;
        let is_string = options.get("type").is_some_and(|it| it == "text" || it == "keyword");
        let origin = match column(self.table, name) {
            Err(_) if is_string && !name.contains('.') => None,
            _ => Some(Origin::of(self.column_id(name)?)),
        };
        self.field(name, options, origin.as_ref())?;
        for (suffix, property) in options.read("fields", object)?.into_iter().flatten() {
            let name = format!("{name}.{suffix}");
            let options = field_options(&name, property)?;
            if suffix.is_empty() || suffix.contains('.') || options.get("fields").is_some() {
                refuse!(
                    "the multi-field [{name}] needs a name without dots, and takes no [fields]"
                );
            }
            if options.get("copy_to").is_some() {
                refuse!("the multi-field [{name}] takes no [copy_to]");
            }
            self.field(&name, options, origin.as_ref())?;
        }
        Ok(())
    }

    fn field(&mut self, name: &str, options: JsonOptions, origin: Option<&Origin>) -> Result<()> {
        if self.fields.len() == MAX_FIELDS {
            refuse!("the mapping has too many fields: the limit is {MAX_FIELDS}");
        }
        if self.fields.iter().any(|field| field.name == name) {
            refuse!("the field [{name}] is mapped twice");
        }
        let copied = Column::new(name, ColumnType::Text);
        let column = origin.map_or(&copied, |origin| &self.columns[origin.column.index()]);
        let kind = field_type(name, options, column)?;
        if column.is_array && !kind.is_string() {
            refuse!("the array [{name}] cannot be indexed: only arrays of text can");
        }
        self.fields.push(Field {
            origins: Vec::from_iter(origin.cloned()),
            is_multi_valued: column.is_array,
            options: FieldOptions {
                is_bytewise: is_bytewise(options)?,
                ..analysis_options::read(name, kind, options)?
            },
            ..Field::new(name, kind)
        });
        Ok(())
    }

    /// The id of one of the table's columns, which is added to the mapping if it is new.
    fn column_id(&mut self, name: &str) -> Result<ColumnId> {
        let place = self.columns.iter().position(|column| column.name == name);
        if place.is_none() {
            self.columns.push(column(self.table, name)?.clone());
        }
        Ok(ColumnId(place.unwrap_or(self.columns.len() - 1) as u16))
    }
}

fn field_type(name: &str, options: JsonOptions, column: &Column) -> Result<FieldType> {
    let scaling_factor = options.read("scaling_factor", finite)?;
    let wanted = text("type", options.require("type")?)?;
    let possible = column.kind.field_types(scaling_factor);
    let Some(&kind) = possible.iter().find(|&&kind| kind.name() == wanted) else {
        let names: Vec<_> = possible.into_iter().map(FieldType::name).collect();
        let names = if names.is_empty() { "none".to_owned() } else { names.join(", ") };
        refuse!("the column [{name}] cannot be a [{wanted}] field; its type allows: {names}");
    };
    if scaling_factor.is_some_and(|factor| factor <= 0.0 || wanted != "scaled_float") {
        refuse!("[scaling_factor] of [{name}] must be positive, and is only for a scaled_float");
    }
    Ok(kind)
}

fn field_options<'a>(name: &'a str, property: &'a Value) -> Result<JsonOptions<'a>> {
    let known = [&analysis_options::OPTIONS[..], &[FIELD_OPTIONS]].concat();
    let options = JsonOptions::among(name, property, &known)?;
    options.only("doc_values", "true")?;
    options.only("store", "false")?;
    Ok(options)
}

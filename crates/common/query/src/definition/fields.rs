//! Reads `mappings`: the fields, and the columns that they read.

use serde_json::Value;
use snapdex_schema::{
    Column, ColumnId, ColumnType, Field, FieldType, Mapping, Nested, NestedId, Origin, PrimaryKey,
    Result,
};

use super::{analysis_options, column, date_format, exclusions, vectors};
use crate::limits::MAX_FIELDS;
use crate::options::{JsonOptions, choice, finite, flag, object, text};
use crate::source::leads_into;

pub const RESERVED_NAMES: [&str; 3] = ["_id", "_score", "_doc"];
/// As OpenSearch's `index.mapping.depth.limit`.
const MAX_OBJECT_DEPTH: usize = 20;
pub const AS_YOU_TYPE: &str = "search_as_you_type";
pub const SOURCE_OPTIONS: &str = "enabled includes excludes";
const FIELD_OPTIONS: &str = "type fields scaling_factor doc_values store eager_global_ordinals max_shingle_size collation \
    ignore_malformed";

/// The fields that have been read so far, and their columns.
struct MappingReader<'a> {
    table: &'a [Column],
    columns: Vec<Column>,
    fields: Vec<Field>,
    nested: Vec<Nested>,
    dynamic_objects: Vec<String>,
}

pub fn mapping(key: PrimaryKey, table: &[Column], mappings: &Value) -> Result<Mapping> {
    let options = JsonOptions::in_definition(
        "mappings",
        mappings,
        "properties _source _meta _routing dynamic collation",
    )?;
    options
        .read("_routing", |_, value| JsonOptions::in_definition("_routing", value, "required"))?;
    options.read("dynamic", |name, value| choice(name, value, &[("strict", ()), ("false", ())]))?;
    let of_source = options
        .read("_source", |_, it| JsonOptions::in_definition("_source", it, SOURCE_OPTIONS))?;
    let source = of_source.map(|it| it.read("enabled", flag)).transpose()?.flatten();
    let mut reader = MappingReader {
        table,
        columns: Vec::new(),
        fields: Vec::new(),
        nested: Vec::new(),
        dynamic_objects: Vec::new(),
    };
    for (name, property) in options.read("properties", object)?.into_iter().flatten() {
        reader.property(name, property)?;
    }
    for field in &mut reader.fields {
        let holds = |nested: &Nested| field.origins.iter().any(|it| nested.path_to(it).is_some());
        field.scope = reader.nested.iter().position(holds).map(|place| NestedId(place as u8));
    }
    analysis_options::copy_origins(&mut reader.fields)?;
    // Only the target of a `copy_to` needs no column.
    if let Some(field) = reader.fields.iter().find(|field| field.origins.is_empty()) {
        column(table, &field.name)?;
    }
    if source == Some(false) && reader.fields.iter().any(|field| field.options.is_stored) {
        refuse!("[store] needs [_source], from which stored fields are read");
    }
    let mut mapping = Mapping::new(key, reader.columns, reader.fields, source.unwrap_or(true));
    of_source.map(|it| exclusions::apply(it, &mut mapping)).transpose()?;
    let mapping = Mapping {
        is_bytewise: is_bytewise(options)?,
        nested: reader.nested,
        dynamic_objects: reader.dynamic_objects,
        ..mapping
    };
    check_nested(&mapping).map(|()| mapping)
}

/// Refuses nested paths that overlap, and fields of children that read anything else.
pub fn check_nested(mapping: &Mapping) -> Result<()> {
    if mapping.nested.len() > Nested::MAX_PATHS {
        refuse!("the mapping has too many [nested] paths: the limit is {}", Nested::MAX_PATHS);
    }
    for (place, Nested { name, origin }) in mapping.nested.iter().enumerate() {
        if let Some(outer) = mapping.nested.iter().find(|it| it.path_to(origin).is_some()) {
            refuse!(
                "[nested] inside [nested] is not supported: [{name}] lies in [{}]; map one as an [object]",
                outer.name
            );
        }
        let fields = mapping.searchable().flat_map(|(_, field)| &field.origins);
        if mapping.nested[..place].iter().map(|it| &it.origin).chain(fields).any(|it| it == origin)
        {
            refuse!("[{name}] is mapped twice");
        }
        if !mapping.columns.get(origin.column.index()).is_some_and(|it| it.kind.is_json()) {
            refuse!("the [nested] path [{name}] needs a json or jsonb column");
        }
    }
    for Field { name, kind, scope, origins, .. } in &mapping.fields {
        if let (FieldType::Vector(_), Some(_)) = (kind, scope) {
            refuse!("the [knn_vector] [{name}] is not supported inside [nested]");
        }
        let reads_only = |nested: &Nested| origins.iter().all(|it| nested.path_to(it).is_some());
        if scope.is_some_and(|path| !mapping.nested.get(path.index()).is_some_and(reads_only)) {
            refuse!("[copy_to] cannot fill [{name}] from outside its [nested] path");
        }
    }
    Ok(())
}

fn is_bytewise(options: JsonOptions) -> Result<bool> {
    options.only("collation", "C")?;
    Ok(options.get("collation").is_some())
}

impl MappingReader<'_> {
    /// Reads one of the mapping's own `properties`.
    fn property(&mut self, name: &str, property: &Value) -> Result<()> {
        if RESERVED_NAMES.contains(&name) {
            refuse!("[{name}] is a reserved name, and cannot be a field");
        }
        // A column's own name may have dots too, and then that column is meant.
        let has_name = |column: &Column| column.name == name;
        let is_parent = |column: &&Column| column.kind.is_json() && leads_into(name, &column.name);
        let parent = self.table.iter().find(is_parent).filter(|_| !self.table.iter().any(has_name));
        let (column, path) = parent.map_or((name, ""), |it| (&it.name, &name[it.name.len() + 1..]));
        let is_string = ["text", "keyword", AS_YOU_TYPE].iter().any(|&it| property["type"] == it);
        if is_string && !name.contains('.') && !self.table.iter().any(has_name) {
            // It may be the target of a `copy_to`.
            return self.field_with_multi_fields(name, property, None);
        }
        let origin = Origin { column: self.column_id(column)?, path: path.to_owned() };
        self.field_or_object(name, property, &origin)
    }

    fn field_or_object(&mut self, name: &str, property: &Value, origin: &Origin) -> Result<()> {
        let dots = origin.path.matches('.').count();
        if dots >= MAX_OBJECT_DEPTH || (dots > 0 && origin.path.split('.').any(str::is_empty)) {
            refuse!(
                "[{name}] must lie at most {MAX_OBJECT_DEPTH} deep, and each part needs a name"
            );
        }
        let is_json = self.columns[origin.column.index()].kind.is_json();
        match object(name, property)?.get("type").map(|it| text("type", it)).transpose()? {
            Some("nested") => {
                self.nested.push(Nested { name: name.to_owned(), origin: origin.clone() });
                if !is_json || self.nested.len() > Nested::MAX_PATHS {
                    // `check_nested` refuses it.
                    return Ok(());
                }
                self.object(name, property, origin)
            }
            Some("knn_vector") => {
                self.check_new_field(name, Some(origin))?;
                let kind = FieldType::Vector(vectors::read(
                    name,
                    property,
                    &self.columns[origin.column.index()],
                )?);
                self.fields.push(Field { origins: vec![origin.clone()], ..Field::new(name, kind) });
                Ok(())
            }
            None | Some("object") if is_json => self.object(name, property, origin),
            _ => self.field_with_multi_fields(name, property, Some(origin)),
        }
    }

    fn object(&mut self, name: &str, property: &Value, origin: &Origin) -> Result<()> {
        let known = "type properties dynamic enabled include_in_parent include_in_root";
        let options = JsonOptions::in_definition(name, property, known)?;
        options.only("include_in_parent", "false")?;
        options.only("include_in_root", "false")?;
        // Members that are not mapped are only in `_source`. To refuse them would fail the INSERT.
        let choices = [("true", true), ("false", false)];
        if options.read("dynamic", |name, it| choice(name, it, &choices))? == Some(true) {
            if self.dynamic_objects.len() == MAX_FIELDS {
                refuse!("the mapping has too many dynamic objects: the limit is {MAX_FIELDS}");
            }
            self.dynamic_objects.push(name.to_owned());
        }
        let members = options.read("properties", object)?.into_iter().flatten();
        let is_enabled = options.read("enabled", flag)?.unwrap_or(true);
        for (member, property) in members.filter(|_| is_enabled) {
            if member.is_empty() {
                refuse!("a member of [{name}] has no name");
            }
            let dot = if origin.path.is_empty() { "" } else { "." };
            let origin = Origin { path: format!("{}{dot}{member}", origin.path), ..*origin };
            self.field_or_object(&format!("{name}.{member}"), property, &origin)?;
        }
        Ok(())
    }

    fn field_with_multi_fields(
        &mut self,
        name: &str,
        property: &Value,
        origin: Option<&Origin>,
    ) -> Result<()> {
        let options = field_options(name, property)?;
        self.field(name, options, origin)?;
        self.shingle_fields(name, options, origin)?;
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
            self.field(&name, options, origin)?;
            self.shingle_fields(&name, options, origin)?;
        }
        Ok(())
    }

    /// Adds `name._2gram` and so on, if the field that has just been added is to have them.
    fn shingle_fields(
        &mut self,
        name: &str,
        options: JsonOptions,
        origin: Option<&Origin>,
    ) -> Result<()> {
        let sizes = [("2", 2), ("3", 3), ("4", 4)];
        let longest =
            options.read("max_shingle_size", |name, value| choice(name, value, &sizes))?;
        let longest = match (options.require("type")? == AS_YOU_TYPE, longest) {
            (true, longest) => longest.unwrap_or(3),
            (false, None) => return Ok(()),
            (false, _) => {
                refuse!("[max_shingle_size] of [{name}] is only for a {AS_YOU_TYPE} field")
            }
        };
        let first = self.fields.len() - 1;
        self.fields[first].options.shingle_size = 1;
        for (place, size) in (first + 1..).zip(2..=longest) {
            self.field(&format!("{name}._{size}gram"), options, origin)?;
            self.fields[place].options.shingle_size = size;
            self.fields[place].options.copy_to.clear();
        }
        Ok(())
    }

    fn check_new_field(&self, name: &str, origin: Option<&Origin>) -> Result<()> {
        if self.fields.len() == MAX_FIELDS {
            refuse!("the mapping has too many fields: the limit is {MAX_FIELDS}");
        }
        if self.fields.iter().any(|field| field.name == name) {
            refuse!("the field [{name}] is mapped twice");
        }
        let encloses = |outer: &Origin, inner: &Origin| {
            outer.column == inner.column
                && outer.path != inner.path
                && (outer.path.is_empty() || leads_into(&inner.path, &outer.path))
        };
        let mut others = self.fields.iter().filter_map(|it| it.origins.first().zip(origin));
        if others.any(|(other, own)| encloses(other, own) || encloses(own, other)) {
            refuse!("[{name}] makes one JSON value both a field and an object");
        }
        Ok(())
    }

    fn field(&mut self, name: &str, options: JsonOptions, origin: Option<&Origin>) -> Result<()> {
        self.check_new_field(name, origin)?;
        let copied = Column::new(name, ColumnType::Text);
        let column = origin.map_or(&copied, |origin| &self.columns[origin.column.index()]);
        let kind = field_type(name, options, column)?;
        let is_multi_valued = column.is_array || column.kind.is_json();
        let mut field_options = analysis_options::read(name, kind, options)?;
        field_options.is_bytewise = is_bytewise(options)?;
        field_options.is_stored = options.flag("store")?;
        field_options.format = date_format::read(name, kind, column, options)?;
        if column.kind == ColumnType::Citext && kind == FieldType::Keyword {
            field_options.normalizer.get_or_insert_with(|| "lowercase".into());
        }
        self.fields.push(Field {
            origins: Vec::from_iter(origin.cloned()),
            is_multi_valued,
            options: field_options,
            ..Field::new(name, kind)
        });
        Ok(())
    }

    /// The id of one of the table's columns, which is added to the mapping if it is new.
    fn column_id(&mut self, name: &str) -> Result<ColumnId> {
        let place = self.columns.iter().position(|column| column.name == name);
        if place.is_none() {
            if self.columns.len() == MAX_FIELDS {
                refuse!("the mapping has too many fields: the limit is {MAX_FIELDS}");
            }
            self.columns.push(column(self.table, name)?.clone());
        }
        Ok(ColumnId(place.unwrap_or(self.columns.len() - 1) as u16))
    }
}

fn field_type(name: &str, options: JsonOptions, column: &Column) -> Result<FieldType> {
    let scaling_factor = options.read("scaling_factor", finite)?;
    let wanted = text("type", options.require("type")?)?;
    let wanted = if wanted == AS_YOU_TYPE { "text" } else { wanted };
    let possible = column.field_types(scaling_factor);
    let Some(&kind) = possible.iter().find(|&&kind| kind.name() == wanted) else {
        let names: Vec<_> = possible.into_iter().map(FieldType::name).collect();
        refuse!(
            "[{name}] cannot be a [{wanted}] field; its column's type allows: {}",
            names.join(", ")
        );
    };
    if scaling_factor.is_some_and(|factor| factor <= 0.0 || wanted != "scaled_float") {
        refuse!("[scaling_factor] of [{name}] must be positive, and is only for a scaled_float");
    }
    let has_scale = matches!(column.kind, ColumnType::Numeric { .. });
    if wanted == "scaled_float" && scaling_factor.is_none() && !has_scale {
        refuse!("[{name}] needs a [scaling_factor], since its column does not limit its digits");
    }
    Ok(kind)
}

fn field_options<'a>(name: &'a str, property: &'a Value) -> Result<JsonOptions<'a>> {
    let known = [&analysis_options::OPTIONS[..], &[FIELD_OPTIONS]].concat().join(" ");
    let options = JsonOptions::in_definition(name, property, &known)?;
    // Every field has its column, and leaves out what its type cannot hold.
    options.flag("doc_values")?;
    options.only("ignore_malformed", "true")?;
    Ok(options)
}

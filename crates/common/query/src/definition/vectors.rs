//! The mapping of a `knn_vector`.

use serde_json::Value;
use snapdex_schema::{Column, ColumnType, Result, VectorSpace, VectorType};

use crate::options::{JsonOptions, choice, count};

/// The options that tune an approximate index are accepted, and change nothing.
pub fn read(name: &str, property: &Value, column: &Column) -> Result<VectorType> {
    let known = "type dimension space_type data_type method mode compression_level doc_values";
    let options = JsonOptions::in_definition(name, property, known)?;
    options.only("data_type", "float")?;
    let method = options.read("method", |_, it| {
        JsonOptions::in_definition("method", it, "name space_type engine parameters")
    })?;
    let space_in = |options: JsonOptions| {
        options.read("space_type", |name, it| choice(name, it, &VectorSpace::NAMES))
    };
    let space = match (space_in(options)?, method.map(space_in).transpose()?.flatten()) {
        (Some(one), Some(other)) if one != other => {
            refuse!("[{name}] has two different [space_type]s")
        }
        (one, other) => one.or(other).unwrap_or(VectorSpace::L2),
    };
    let dimension = count("dimension", options.require("dimension")?)?;
    let Ok(dimension @ 1..=VectorType::MAX_DIMENSION) = u16::try_from(dimension) else {
        refuse!("[dimension] of [{name}] must be from 1 to {}", VectorType::MAX_DIMENSION);
    };
    match (column.kind, column.is_array) {
        (ColumnType::Vector { dimension: declared @ 1.. }, false) if declared != dimension => {
            refuse!("[dimension] of [{name}] is {dimension}, and its column's is {declared}")
        }
        (ColumnType::Vector { .. } | ColumnType::Json | ColumnType::Jsonb, false)
        | (ColumnType::Real | ColumnType::Double, true) => Ok(VectorType { dimension, space }),
        _ => refuse!(
            "the [knn_vector] [{name}] needs a column of vector, real[], double precision[], json or jsonb"
        ),
    }
}

//! Writes the children of the rows that go into a segment.
//!
//! Their order follows from that of the rows. Given that order, their fields are written just as the
//! rows' are.

use std::io;

use snapdex_schema::NestedId;

use super::delta_varint_list::DeltaVarintList;
use super::doc_order::{DROPPED, DocMap, DocOrder};
use super::file_writer::SegmentFileWriter;
use crate::ids::Doc;
use crate::reader::PartReader;
use crate::segment::layout::BlockJoinLayout;

/// The new numbers of the children at one nested path.
pub(super) struct ChildOrder {
    pub order: DocOrder,
    child_ends: DeltaVarintList,
    parents: DeltaVarintList,
}

impl ChildOrder {
    pub fn new(path: NestedId, inputs: &[PartReader], rows: &DocOrder) -> io::Result<Self> {
        let joins = Vec::from_iter(inputs.iter().map(|input| input.join(path)));
        let dropped = |input: &PartReader| vec![DROPPED; input.children(path).len() as usize];
        let mut order = DocOrder {
            docs: 0,
            map: DocMap(inputs.iter().map(dropped).collect()),
            sorted: rows.sorted.iter().map(|it| it.as_ref().map(|_| Vec::new())).collect(),
        };
        let mut child_ends = DeltaVarintList::default();
        let mut parents = DeltaVarintList::default();
        for (new_row, (input, row)) in rows.windows().flat_map(|it| it.origins()).enumerate() {
            let children = joins[input].children_of(row..Doc(row.0 + 1))?;
            for child in (children.start.0..children.end.0).map(Doc) {
                order.map.0[input][child.index()] = Doc(order.docs as u32);
                order.sorted[input].iter_mut().for_each(|sorted| sorted.push(child));
                order.docs += 1;
                parents.push(new_row);
            }
            if order.docs >= DROPPED.index() {
                return Err(io::Error::other("a segment numbers its children in 32 bits"));
            }
            child_ends.push(order.docs);
        }
        Ok(ChildOrder { order, child_ends, parents })
    }

    pub fn write_join(&self, out: &mut SegmentFileWriter) -> io::Result<BlockJoinLayout> {
        Ok(BlockJoinLayout {
            docs: self.order.docs as u32,
            children: out.spans(&self.child_ends)?,
            parents: out.spans(&self.parents)?,
        })
    }
}

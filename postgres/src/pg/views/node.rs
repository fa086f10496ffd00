//! The expressions in a view's query tree.

use std::ffi::c_void;
use std::ptr::null_mut;

use pgrx::pg_sys::{self, NodeTag, Oid};
use pgrx::{IntoDatum, pg_guard};

use crate::pg::sql_type::bytes;
use crate::pg::{SqlType, StoredType, elements, string};

/// A node of a query tree. Like a table, it lives no longer than the call in which it was made.
#[derive(Clone, Copy)]
pub struct Node(*mut pg_sys::Node);

/// A struct that nodes with some tag are.
///
/// # Safety
/// Every node with `TAG` is a `Self`.
pub unsafe trait Tagged {
    const TAG: NodeTag;
}

macro_rules! tagged {
    ($($kind:ident $tag:ident)*) => {$(
        // SAFETY: PostgreSQL names each tag after its struct.
        unsafe impl Tagged for pg_sys::$kind {
            const TAG: NodeTag = NodeTag::$tag;
        }
    )*};
}

tagged! {
    Aggref T_Aggref
    Const T_Const BoolExpr T_BoolExpr FuncExpr T_FuncExpr
    JoinExpr T_JoinExpr OpExpr T_OpExpr Query T_Query RangeTblRef T_RangeTblRef
    RangeTblEntry T_RangeTblEntry SubLink T_SubLink FromExpr T_FromExpr
    SortGroupClause T_SortGroupClause TargetEntry T_TargetEntry Var T_Var
}

impl Node {
    /// # Safety
    /// The pointer is null or a node's.
    pub unsafe fn new<T>(pointer: *mut T) -> Option<Node> {
        (!pointer.is_null()).then_some(Node(pointer.cast()))
    }

    /// # Safety
    /// The list is null, or a list of nodes.
    pub unsafe fn list(list: *mut pg_sys::List) -> Vec<Node> {
        // SAFETY: the caller guarantees this.
        unsafe { elements(list) }.into_iter().map(Node).collect()
    }

    pub fn pointer<T>(self) -> *mut T {
        self.0.cast()
    }

    pub fn tag(self) -> NodeTag {
        // SAFETY: it is a node.
        unsafe { (*self.0).type_ }
    }

    pub fn cast<'a, T: Tagged>(self) -> Option<&'a T> {
        // SAFETY: the tag says what it is.
        (self.tag() == T::TAG).then(|| unsafe { &*self.pointer() })
    }

    /// The nodes just below it. For a query, those are its expressions and its join tree.
    pub fn children(self) -> Vec<Node> {
        #[pg_guard]
        unsafe extern "C-unwind" fn collect(node: *mut pg_sys::Node, all: *mut c_void) -> bool {
            // SAFETY: the walker passes nodes, and the vector below.
            unsafe { (*all.cast::<Vec<Node>>()).extend(Node::new(node)) };
            false
        }
        let mut found = Vec::<Node>::new();
        let context = (&raw mut found).cast();
        // SAFETY: each walker gets the kind of node that it takes.
        unsafe {
            match self.tag() {
                NodeTag::T_Query => {
                    pg_sys::query_tree_walker(self.pointer(), Some(collect), context, 0)
                }
                _ => pg_sys::expression_tree_walker(self.0, Some(collect), context),
            }
        };
        let open = |it: Node| if it.tag() == NodeTag::T_List { it.children() } else { vec![it] };
        found.into_iter().flat_map(open).collect()
    }

    /// Itself and all the nodes below it, also in subqueries.
    pub fn descendants(self) -> Vec<Node> {
        let mut all = vec![self];
        let mut next = 0;
        while let Some(node) = all.get(next) {
            all.extend(node.children());
            next += 1;
        }
        all
    }

    /// The columns that it names.
    pub fn variables<'a>(self) -> impl Iterator<Item = &'a pg_sys::Var> {
        self.descendants().into_iter().filter_map(Node::cast)
    }

    /// The functions that this node itself calls.
    pub fn functions(self) -> Vec<Oid> {
        #[pg_guard]
        unsafe extern "C-unwind" fn collect(function: Oid, all: *mut c_void) -> bool {
            // SAFETY: it is the vector below.
            unsafe { (*all.cast::<Vec<Oid>>()).push(function) };
            false
        }
        let mut found = Vec::<Oid>::new();
        // SAFETY: it takes any node.
        unsafe { pg_sys::check_functions_in_node(self.0, Some(collect), (&raw mut found).cast()) };
        found
    }

    /// The conditions that `AND` joins in it, at any depth.
    pub fn conjuncts(self) -> Vec<Node> {
        match self.cast::<pg_sys::BoolExpr>() {
            Some(it) if it.boolop == pg_sys::BoolExprType::AND_EXPR => {
                self.children().into_iter().flat_map(Node::conjuncts).collect()
            }
            _ => vec![self],
        }
    }

    /// The arguments, if it is a call of one of these functions without `VARIADIC`.
    pub fn arguments_of(self, functions: &[u32]) -> Option<Vec<Node>> {
        let call = self.cast::<pg_sys::FuncExpr>()?;
        (functions.contains(&call.funcid.to_u32()) && !call.funcvariadic).then(|| self.children())
    }

    /// Passes the casts that change no bytes, and `COLLATE`.
    pub fn without_relabelling(self) -> Node {
        match self.tag() {
            NodeTag::T_RelabelType | NodeTag::T_CollateExpr => {
                self.children()[0].without_relabelling()
            }
            _ => self,
        }
    }

    /// The column that it is, under any such casts that keep its kind.
    pub fn column<'a>(self) -> Option<&'a pg_sys::Var> {
        let bare = self.without_relabelling();
        bare.cast().filter(|_| bare.kind() == self.kind())
    }

    pub fn type_id(self) -> Oid {
        // SAFETY: it raises an error if the node is no expression.
        unsafe { pg_sys::exprType(self.0) }
    }

    pub fn kind(self) -> SqlType {
        // SAFETY: as above.
        SqlType::of_type(self.type_id(), unsafe { pg_sys::exprTypmod(self.0) })
    }

    pub fn collation(self) -> Oid {
        // SAFETY: as above.
        unsafe { pg_sys::exprCollation(self.0) }
    }

    /// `to_jsonb(self)`, or `to_json(self)`.
    pub fn to_json(self, is_binary: bool) -> Node {
        let (function, result) = match is_binary {
            true => (pg_sys::F_TO_JSONB, pg_sys::JSONBOID),
            false => (pg_sys::F_TO_JSON, pg_sys::JSONOID),
        };
        if self.type_id() == result {
            return self;
        }
        let form = pg_sys::CoercionForm::COERCE_EXPLICIT_CALL;
        // SAFETY: those functions take one argument of any type.
        unsafe {
            let arguments = pg_sys::lappend(null_mut(), self.pointer());
            let none = Oid::INVALID;
            Node(pg_sys::makeFuncExpr(function.into(), result, arguments, none, none, form).cast())
        }
    }

    /// `json_build_object` of these members.
    pub fn object(members: impl Iterator<Item = (String, Node)>) -> Node {
        let (none, form) = (Oid::INVALID, pg_sys::CoercionForm::COERCE_EXPLICIT_CALL);
        // SAFETY: each name becomes a constant text, and the function takes any arguments.
        unsafe {
            let arguments = members.fold(null_mut(), |list, (name, value)| {
                let name = name.into_datum().expect("it is not NULL");
                let name = pg_sys::makeConst(pg_sys::TEXTOID, -1, none, -1, name, false, false);
                pg_sys::lappend(pg_sys::lappend(list, name.cast()), value.pointer())
            });
            let function = pg_sys::F_JSON_BUILD_OBJECT_ANY.into();
            Node(
                pg_sys::makeFuncExpr(function, pg_sys::JSONOID, arguments, none, none, form).cast(),
            )
        }
    }

    /// Its text, if it is a string literal.
    pub fn literal(self) -> Option<String> {
        let literal =
            self.without_relabelling().cast::<pg_sys::Const>().filter(|it| !it.constisnull)?;
        // SAFETY: a literal of no type is a C string, and the other is a text.
        unsafe {
            match literal.consttype {
                pg_sys::UNKNOWNOID => string(literal.constvalue.cast_mut_ptr()),
                pg_sys::TEXTOID | pg_sys::VARCHAROID => {
                    String::from_utf8(bytes(literal.constvalue)).ok()
                }
                _ => None,
            }
        }
    }
}

//! Readable names for ranks. Distinct ranks of one kind always get distinct names.
//!
//! The ranks that turn up most are real words, and the rest are made from syllables. A title's word
//! is always one lower-case token, and no name needs quoting in JSON, SQL or `COPY`.

use std::fmt;
use std::sync::LazyLock;

/// How many words titles can use.
pub const WORDS: u32 = 1_000_000;

type WordList = LazyLock<Vec<&'static str>>;

macro_rules! list {
    ($text:literal) => {
        LazyLock::new(|| $text.split_whitespace().collect())
    };
}

static COMMON_WORDS: WordList = list!(
    "vintage black blue leather white red classic green small large cotton wool handmade grey
     brown pink soft silver gold wooden retro summer winter light dark striped linen silk mini
     modern rare original long short warm floral navy yellow orange purple cream beige set pair
     unused boxed antique velvet denim suede canvas steel glass ceramic brass copper oak pine
     bamboo knitted woven printed plain checked dotted slim wide round square oval folding portable
     waterproof wireless electric manual heavy sturdy elegant casual formal sporty cosy bright pale
     matte glossy polished rustic nordic french italian japanese english spring autumn travel
     office outdoor indoor family junior baby unisex deluxe premium basic spare extra limited
     signed restored repaired sealed complete matching reversible adjustable padded lined quilted
     embroidered engraved painted carved recycled organic natural gift bundle collection edition
     medium tall tiny giant double single triple compact smart quiet fast lucky festive olive teal
     coral ivory amber ruby jade pearl marble walnut cedar maple cork rubber nylon satin lace tweed
     fleece cashmere mohair felt paper stone enamel chrome bronze pewter crystal wicker"
);

/// Twelve words for each of the first categories, in the order of [`CATEGORIES`].
static CATEGORY_WORDS: WordList = list!(
    "boots trainers sandals heels loafers brogues slippers clogs pumps laces sole wellingtons
     dress gown maxi midi wrap sleeveless pleated cocktail sundress tunic pinafore frock
     jacket coat parka blazer raincoat hooded bomber trench anorak gilet cape overcoat
     bag backpack tote satchel handbag clutch wallet purse strap suitcase holdall pouch
     book novel paperback hardback atlas poetry cookbook illustrated memoir history stories guide
     toy doll teddy blocks train robot kite puppet marbles rattle yoyo plush
     chair table desk shelf sofa stool cabinet bench wardrobe dresser armchair drawers
     ring necklace earrings bracelet brooch pendant chain locket bangle charm cufflinks anklet
     pan kettle teapot knife bowl mug plates whisk skillet grater jug toaster
     phone charger case cable screen unlocked battery adapter dock earbuds stylus handset
     bike saddle helmet pedals wheel tyre pump gears brakes pannier bell frame
     camera lens tripod flash film zoom filter shutter viewfinder rangefinder prime reflex
     vinyl album jazz soul rock blues live stereo pressing sleeve opera folk
     watch dial quartz automatic chronograph bezel pocket diver wrist winder pilot digital
     planter spade seeds hose rake shears trowel trellis hammock mower bulbs lantern
     lamp shade chandelier sconce spotlight dimmer candle torch neon globe bedside reading"
);

/// The number of words at the start of a category's own list that can be real words.
const WORDS_PER_CATEGORY: u32 = 12;

static CATEGORIES: WordList = list!(
    "shoes dresses coats bags books toys furniture jewellery kitchen phones bicycles cameras
     records watches garden lighting shirts trousers knitwear hats tools games puzzles art rugs
     bedding computers audio instruments camping fishing fitness crafts stationery stamps coins
     pets beauty clocks mirrors"
);

static BRANDS: WordList = list!(
    "Alder Birchwood Corvid Dunmore Eastgate Fennel Greyling Harrow Inkwell Juniper Kestrel Linnet
     Marlow Northway Oakhurst Pipit Quill Redfern Saltmarsh Thistle Upland Vetch Wren Yarrow"
);

static TAGS: WordList = list!(
    "sale free-shipping gift eco bestseller local rare handmade bundle clearance refurbished
     collectable last-one pick-up offers-welcome pet-free smoke-free with-receipt warranty charity"
);

static CONDITIONS: WordList = list!("good very-good new like-new worn");

static ORIGINS: WordList = list!(
    "FR DE GB IT ES PL NL BE LT CZ SE PT AT DK FI IE RO HU SK GR US CA NO CH LV EE SI HR BG LU
     JP KR CN IN AU NZ BR MX AR CL TR UA RS IS MT CY MA EG ZA KE NG SG TH VN ID MY PH TW PE CO"
);

/// A name, ready to be printed without allocating.
#[derive(Clone, Copy, Debug)]
pub struct Name(NameForm);

#[derive(Clone, Copy, Debug)]
enum NameForm {
    Real(&'static str),
    Nested(&'static str, &'static str),
    Invented([u8; 7]),
}

impl Name {
    /// Its text, in pieces.
    fn pieces(&self) -> [&str; 3] {
        match &self.0 {
            NameForm::Real(name) => [name, "", ""],
            NameForm::Nested(outer, inner) => [outer, "/", inner],
            NameForm::Invented(letters) => [str::from_utf8(letters).unwrap_or_default(), "", ""],
        }
    }

    /// Appends its text, without the cost of checking that an invented name is UTF-8.
    pub(crate) fn append_to(&self, text: &mut Vec<u8>) {
        match &self.0 {
            NameForm::Invented(letters) => text.extend_from_slice(letters),
            _ => self.pieces().iter().for_each(|piece| text.extend_from_slice(piece.as_bytes())),
        }
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.pieces().into_iter().try_for_each(|piece| f.write_str(piece))
    }
}

impl From<Name> for String {
    fn from(name: Name) -> String {
        match name.pieces() {
            [whole, "", _] => whole.into(),
            pieces => pieces.concat(),
        }
    }
}

/// A word of a title. The last ranks are real too: they head the categories' own lists.
pub fn word(rank: u32) -> Name {
    let from_the_end = (WORDS - 1).wrapping_sub(rank) as usize;
    match COMMON_WORDS.get(rank as usize).or(CATEGORY_WORDS.get(from_the_end)) {
        Some(word) => Name(NameForm::Real(word)),
        None => Name(NameForm::Invented(invent(rank))),
    }
}

/// The rank of the real word at this place in a category's own list, if there is one.
pub(crate) fn category_word(category: u32, place: u32) -> Option<u32> {
    let at = category * WORDS_PER_CATEGORY + place;
    (place < WORDS_PER_CATEGORY && (at as usize) < CATEGORY_WORDS.len()).then(|| WORDS - 1 - at)
}

/// A category, such as `shoes` or `shoes/leather`.
pub fn category(rank: u32) -> Name {
    let outer = CATEGORIES[rank as usize % CATEGORIES.len()];
    Name(match rank as usize / CATEGORIES.len() {
        0 => NameForm::Real(outer),
        round => NameForm::Nested(outer, COMMON_WORDS[(round - 1) % COMMON_WORDS.len()]),
    })
}

/// A brand.
pub fn brand(rank: u32) -> Name {
    Name(BRANDS.get(rank as usize).map_or_else(
        || {
            let mut letters = invent(rank);
            letters[0].make_ascii_uppercase();
            NameForm::Invented(letters)
        },
        |brand| NameForm::Real(brand),
    ))
}

/// A tag.
pub fn tag(rank: u32) -> Name {
    Name(
        TAGS.get(rank as usize)
            .map_or_else(|| NameForm::Invented(invent(rank)), |tag| NameForm::Real(tag)),
    )
}

/// The state that an item is in.
pub fn condition(rank: u32) -> Name {
    Name(NameForm::Real(CONDITIONS[rank as usize % CONDITIONS.len()]))
}

/// The country that an item is sent from.
pub fn origin(rank: u32) -> Name {
    Name(NameForm::Real(ORIGINS[rank as usize % ORIGINS.len()]))
}

/// Generates one of 1,024,000 pseudo-words of three syllables.
fn invent(rank: u32) -> [u8; 7] {
    const CONSONANTS: &[u8; 16] = b"bcdfghklmnprstvz";
    const VOWELS: &[u8; 5] = b"aeiou";
    // The factor is coprime to the number of words, so the mapping is a permutation. It also keeps
    // neighbouring ranks from looking alike.
    let mut rest = rank as usize * 632_867 % 1_024_000;
    let mut letters = [0; 7];
    for syllable in letters.as_chunks_mut().0 {
        *syllable = [CONSONANTS[rest % 16], VOWELS[rest / 16 % 5]];
        rest /= 16 * 5;
    }
    letters[6] = b"nk"[rest % 2];
    letters
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    fn assert_distinct(name: fn(u32) -> Name, ranks: u32) {
        let mut seen = HashSet::new();
        for name in (0..ranks).map(name) {
            assert!(seen.insert(name.to_string()), "two ranks are called {name}");
        }
    }

    #[test]
    fn distinct_ranks_have_distinct_names() {
        assert_distinct(word, WORDS);
        assert_distinct(category, 2_000);
        assert_distinct(brand, 50_000);
        assert_distinct(tag, 5_000);
        assert_distinct(condition, 5);
        assert_distinct(origin, 60);
    }

    #[test]
    fn a_word_is_one_token() {
        for word in (0..WORDS).map(word) {
            assert!(word.to_string().bytes().all(|byte| byte.is_ascii_lowercase()), "{word}");
        }
    }
}

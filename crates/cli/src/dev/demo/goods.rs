//! The words of the demo's shop. The names of brands and shops are made up.

/// A kind of product, and the words that suit it.
pub struct Goods {
    pub category: &'static str,
    pub names: &'static [&'static str],
    pub materials: &'static [&'static str],
    /// Each completes "… with".
    pub features: &'static [&'static str],
    pub sizes: &'static [&'static str],
    pub usual_price_dollars: u32,
    pub department: &'static Department,
}

/// What several kinds of goods have in common.
pub struct Department {
    pub styles: &'static [&'static str],
    pub brands: &'static [&'static str],
    pub remarks: &'static [&'static str],
}

/// Browsers know each of these names, so the console can paint them.
pub const COLOURS: &[&str] =
    &["black", "tan", "navy", "grey", "olive", "ivory", "maroon", "teal", "khaki", "coral", "plum"];

/// Each condition, its percentage of the usual price, and how a seller puts it.
pub const CONDITIONS: &[(&str, u32, &str)] = &[
    ("very good", 80, "Lightly used and well cared for."),
    ("good", 65, "Shows a little wear, as pictured."),
    ("new", 120, "Unused, and still in its packaging."),
    ("like new", 100, "Used once or twice, without a mark."),
    ("fair", 45, "Has a few marks, and is priced to match."),
];

pub const ORIGINS: &[&str] = &["FR", "DE", "GB", "US", "IT", "ES", "NL", "PL", "SE", "PT", "JP"];
pub const TAGS: &[&str] = &["free shipping", "gift wrap", "open to offers", "ships today", "rare"];

#[rustfmt::skip]
pub const SHOP_NAME_PARTS: [&[&str]; 3] = [
    &["Copper", "Little", "Sleepy", "Amber", "Wandering", "Crooked", "Velvet", "Northern", "Paper",
      "Mossy", "Lucky", "Salty", "Quiet"],
    &["Heron", "Thimble", "Otter", "Lantern", "Acorn", "Magpie", "Teapot", "Badger", "Compass",
      "Quince", "Bobbin"],
    &["Attic", "Goods", "Emporium", "Finds", "Market", "Corner", "Salvage"],
];

const FOOTWEAR: Department = Department {
    styles: &["Vintage", "Classic", "Handmade", "Waterproof", "Lightweight", "Retro", "Wide-fit"],
    brands: &["Fellwick", "Tarnhollow", "Brackenstride", "Oxmarsh", "Cobbleby", "Dunmarrow"],
    remarks: &["True to size.", "Comfortable from the first day.", "Spare insoles are included."],
};

const CLOTHING: Department = Department {
    styles: &["Classic", "Vintage", "Oversized", "Tailored", "Striped", "Relaxed", "Embroidered"],
    brands: &["Wrenmoor", "Elsker & Vane", "Marlowick", "Sorrelby", "Quillfeld", "Fellwick"],
    remarks: &["Easy to layer.", "Wash cold, and dry flat.", "From a home without smoke or pets."],
};

const ACCESSORIES: Department = Department {
    styles: &["Handmade", "Vintage", "Minimalist", "Classic", "Slim", "Everyday", "Art deco"],
    brands: &["Ambervane", "Oxmarsh", "Lumenwick", "Pell & Orrery", "Sorrelby", "Tessaly Row"],
    remarks: &["Makes a lovely gift.", "Comes in a cloth pouch.", "Goes with almost anything."],
};

const HOME: Department = Department {
    styles: &["Rustic", "Mid-century", "Vintage", "Handmade", "Modern", "Antique", "Nordic"],
    brands: &["Hearthwold", "Alderquay", "Kilnbarrow", "Nookery Lane", "Lumenwick", "Umberfold"],
    remarks: &["Packed with care.", "Suits a small flat.", "No two are quite alike."],
};

const LEISURE: Department = Department {
    styles: &["Lightweight", "Classic", "Compact", "Professional", "Vintage", "Beginner's"],
    brands: &["Skerrowind", "Tarnhollow", "Veldmark", "Harrowpine", "Corriefell", "Ostrelle"],
    remarks: &["Checked over last month.", "Ready for the weekend.", "Always stored indoors."],
};

const SHOE_SIZES: &[&str] = &["37", "38", "39", "40", "41", "42", "43", "44", "45"];
const CLOTHES_SIZES: &[&str] = &["XS", "S", "M", "L", "XL"];
const THREE_SIZES: &[&str] = &["S", "M", "L"];
const ONE_SIZE: &[&str] = &["one size"];

/// The most common come first.
#[rustfmt::skip]
pub const GOODS: &[Goods] = &[
    Goods {
        category: "Boots", department: &FOOTWEAR, sizes: SHOE_SIZES, usual_price_dollars: 140,
        names: &["ankle boots", "Chelsea boots", "hiking boots", "riding boots", "work boots", "desert boots"],
        materials: &["leather", "suede", "nubuck", "canvas"],
        features: &["brass eyelets", "a side zip", "stacked heels", "wool lining", "crepe soles", "buckled straps"],
    },
    Goods {
        category: "Coats and jackets", department: &CLOTHING, sizes: CLOTHES_SIZES, usual_price_dollars: 130,
        names: &["jacket", "trench coat", "blazer", "bomber jacket", "overcoat", "parka"],
        materials: &["wool", "denim", "leather", "corduroy", "tweed", "waxed cotton"],
        features: &["deep pockets", "a quilted lining", "horn buttons", "a detachable hood", "a wide collar"],
    },
    Goods {
        category: "Dresses", department: &CLOTHING, sizes: CLOTHES_SIZES, usual_price_dollars: 70,
        names: &["summer dress", "wrap dress", "midi dress", "evening dress", "pinafore"],
        materials: &["linen", "cotton", "silk", "velvet", "satin"],
        features: &["pockets", "a floral print", "puff sleeves", "a tie belt", "a pleated skirt"],
    },
    Goods {
        category: "Shoes", department: &FOOTWEAR, sizes: SHOE_SIZES, usual_price_dollars: 80,
        names: &["trainers", "loafers", "walking shoes", "brogues", "sandals", "tennis shoes"],
        materials: &["leather", "canvas", "suede"],
        features: &["gum soles", "cushioned insoles", "contrast stitching", "a low heel", "arch support"],
    },
    Goods {
        category: "Knitwear", department: &CLOTHING, sizes: CLOTHES_SIZES, usual_price_dollars: 60,
        names: &["sweater", "cardigan", "turtleneck", "jumper", "hoodie"],
        materials: &["wool", "merino", "cashmere", "cotton", "alpaca"],
        features: &["a cable pattern", "ribbed cuffs", "elbow patches", "raglan sleeves"],
    },
    Goods {
        category: "Bags", department: &ACCESSORIES, sizes: THREE_SIZES, usual_price_dollars: 85,
        names: &["tote bag", "backpack", "satchel", "shoulder bag", "weekend bag"],
        materials: &["leather", "canvas", "suede", "felt"],
        features: &["a laptop sleeve", "brass buckles", "an adjustable strap", "a zipped pocket"],
    },
    Goods {
        category: "Shirts", department: &CLOTHING, sizes: CLOTHES_SIZES, usual_price_dollars: 32,
        names: &["shirt", "blouse", "polo shirt", "overshirt", "tunic"],
        materials: &["cotton", "linen", "flannel", "silk"],
        features: &["a chest pocket", "pearl buttons", "short sleeves", "a round collar"],
    },
    Goods {
        category: "Furniture", department: &HOME, sizes: ONE_SIZE, usual_price_dollars: 340,
        names: &["coffee table", "writing desk", "bookcase", "sideboard", "dining table", "bench"],
        materials: &["oak", "walnut", "pine", "teak"],
        features: &["tapered legs", "two drawers", "an oiled finish", "carved edges"],
    },
    Goods {
        category: "Trousers", department: &CLOTHING, sizes: CLOTHES_SIZES, usual_price_dollars: 50,
        names: &["jeans", "trousers", "shorts", "dungarees"],
        materials: &["denim", "corduroy", "twill"],
        features: &["a high waist", "a button fly", "turn-ups", "patch pockets"],
    },
    Goods {
        category: "Kitchen", department: &HOME, sizes: THREE_SIZES, usual_price_dollars: 28,
        names: &["coffee mug", "teapot", "serving bowl", "baking dish", "milk jug"],
        materials: &["stoneware", "porcelain", "enamel", "ceramic"],
        features: &["a speckled glaze", "painted flowers", "a gold rim", "a matching lid"],
    },
    Goods {
        category: "Jewellery", department: &ACCESSORIES, sizes: ONE_SIZE, usual_price_dollars: 95,
        names: &["necklace", "ring", "bracelet", "earrings", "brooch"],
        materials: &["silver", "gold", "brass", "rose gold"],
        features: &["freshwater pearls", "garnets", "a hammered finish", "engraved leaves"],
    },
    Goods {
        category: "Lighting", department: &HOME, sizes: ONE_SIZE, usual_price_dollars: 75,
        names: &["desk lamp", "floor lamp", "pendant light", "wall light", "lantern"],
        materials: &["brass", "copper", "glass", "rattan"],
        features: &["a dimmer", "a linen shade", "a braided cord", "a warm bulb"],
    },
    Goods {
        category: "Rugs and blankets", department: &HOME, sizes: THREE_SIZES, usual_price_dollars: 90,
        names: &["rug", "blanket", "hall runner", "throw", "bedspread"],
        materials: &["wool", "cotton", "linen", "mohair"],
        features: &["tassels", "a herringbone weave", "a diamond pattern", "a stitched border"],
    },
    Goods {
        category: "Watches", department: &ACCESSORIES, sizes: ONE_SIZE, usual_price_dollars: 210,
        names: &["wrist watch", "pocket watch", "diving watch", "chronograph"],
        materials: &["steel", "titanium", "silver", "bronze"],
        features: &["a date window", "luminous hands", "an automatic movement", "Roman numerals"],
    },
    Goods {
        category: "Camping", department: &LEISURE, sizes: THREE_SIZES, usual_price_dollars: 110,
        names: &["tent", "sleeping bag", "hammock", "folding chair"],
        materials: &["nylon", "canvas", "ripstop"],
        features: &["a stuff sack", "taped seams", "a repair kit", "a side pocket"],
    },
    Goods {
        category: "Bicycles", department: &LEISURE, sizes: THREE_SIZES, usual_price_dollars: 560,
        names: &["road bike", "city bicycle", "mountain bike", "touring bicycle"],
        materials: &["steel", "aluminium", "carbon"],
        features: &["disc brakes", "a leather saddle", "mudguards", "dynamo lights"],
    },
    Goods {
        category: "Instruments", department: &LEISURE, sizes: ONE_SIZE, usual_price_dollars: 290,
        names: &["acoustic guitar", "ukulele", "violin", "mandolin", "electric guitar"],
        materials: &["spruce", "maple", "mahogany"],
        features: &["a hard case", "new strings", "a pearl inlay", "a satin finish"],
    },
];

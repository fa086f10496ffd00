//! The map's record of the database, in a form that is cheap to copy and to hash.

/// Where a server runs. The first three servers each have the address of their own number.
pub type Address = usize;
/// The nonces in a server's log, one bit each. A floor is the log as it was at that place.
pub type ServerLog = u8;

pub const PRIMARY: usize = 0;
pub const STANDBY: usize = 1;
pub const COPY: usize = 2;
pub const SERVERS: usize = 3;

pub fn contains(log: ServerLog, floor: ServerLog) -> bool {
    floor & !log == 0
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Epoch {
    pub number: u8,
    pub nonce: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Adoption {
    pub address: u8,
    pub accepts_loss: bool,
    pub is_in_force: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Record {
    pub epoch: Epoch,
    pub holder: u8,
    /// The addresses of the holder and its standbys, one bit each.
    pub enrolled: u8,
    /// The standbys that are no witnesses.
    pub absent: u8,
    /// Those that were absent, and are witnesses again, but may not claim yet.
    pub returning: u8,
    /// By address. It is 0 for a standby that has no floor yet.
    pub floors: [ServerLog; SERVERS],
    pub adoption: Option<Adoption>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Terms {
    pub succeeds: Epoch,
    /// It is 0 if a loss has been accepted.
    pub floor: ServerLog,
    pub is_enrolled: bool,
}

impl Record {
    pub fn is_enrolled(&self, address: Address) -> bool {
        self.enrolled >> address & 1 == 1
    }

    /// The addresses of its witnesses, one bit each.
    pub fn names(&self) -> u8 {
        self.enrolled & !self.absent | self.adoption.map_or(0, |it| 1 << it.address)
    }

    pub fn terms(&self, address: Address) -> Option<Terms> {
        let terms = |floor, is_enrolled| Terms { succeeds: self.epoch, floor, is_enrolled };
        let holder = Address::from(self.holder);
        match self.adoption.filter(|it| it.is_in_force && Address::from(it.address) == address) {
            Some(Adoption { accepts_loss: true, .. }) => Some(terms(0, false)),
            Some(_) => Some(terms(self.floors[holder], false)),
            None if self.floors[address] == 0 => None,
            None if (self.absent | self.returning) >> address & 1 == 1 => None,
            None => Some(terms(self.floors[address], true)),
        }
    }

    pub fn forget(&mut self, address: Address) {
        for set in [&mut self.enrolled, &mut self.absent, &mut self.returning] {
            *set &= !(1 << address);
        }
        self.floors[address] = 0;
    }

    pub fn grant(&mut self, terms: Terms, address: Address, nonce: u8, floor: ServerLog) {
        if terms.is_enrolled {
            self.forget(self.holder.into());
        } else {
            *self = Record { epoch: self.epoch, ..Record::default() };
        }
        self.epoch = Epoch { number: self.epoch.number + 1, nonce };
        self.holder = address as u8;
        self.enrolled |= 1 << address;
        self.floors[address] = floor;
        self.adoption = None;
    }
}

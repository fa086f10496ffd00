//! Holds the model's record to the product's, which is too costly to be in millions of states.

use snapdex_protocol::Member;
use snapdex_protocol::record::{self as product, EnrolledServer, Enrolment, Floor, FolderId, Seat};

use super::record::{Address, Adoption, Epoch, Record, SERVERS, ServerLog};
use super::voters::{members, subsets};

fn member(address: Address) -> Member {
    Member { name: "store".into(), address: address.to_string() }
}

fn floor(log: ServerLog) -> Option<Floor> {
    (log != 0).then_some(Floor { position: log.into(), nonce: log.into() })
}

fn server(address: Address, log: ServerLog) -> EnrolledServer {
    EnrolledServer {
        seats: vec![Seat::unconfigured(member(address))],
        folder: FolderId(address as u64),
        enrolment: floor(log).map_or(Enrolment::Pending, Enrolment::Complete),
    }
}

fn in_product(record: Record) -> product::DatabaseRecord {
    let holder = Address::from(record.holder);
    let enrolled = |address| {
        let present = server(address, record.floors[address]);
        let enrolment = match present.floor() {
            Some(floor) if record.absent >> address & 1 == 1 => Enrolment::Absent(floor),
            Some(floor) if record.returning >> address & 1 == 1 => Enrolment::Returning(floor),
            _ => present.enrolment,
        };
        EnrolledServer { enrolment, ..present }
    };
    let adoption = |Adoption { address, accepts_loss, is_in_force }| product::Adoption {
        seats: enrolled(address.into()).seats,
        accepts_loss,
        is_in_force,
    };
    product::DatabaseRecord {
        epoch: product::Epoch {
            number: record.epoch.number.into(),
            nonce: record.epoch.nonce.into(),
        },
        holder: Some(enrolled(holder)),
        standbys: members(record.enrolled & !(1 << holder)).map(enrolled).collect(),
        adoption: record.adoption.map(adoption),
        ..Default::default()
    }
}

/// Each holder, with each set of standbys at each stage of enrolment, and with each adoption.
fn records() -> Vec<Record> {
    let mut adoptions = vec![None];
    for address in 0..SERVERS as u8 {
        for (accepts_loss, is_in_force) in
            [(false, false), (false, true), (true, false), (true, true)]
        {
            adoptions.push(Some(Adoption { address, accepts_loss, is_in_force }));
        }
    }
    let mut records = Vec::new();
    for enrolled in 1..1 << SERVERS {
        for with_floor in subsets(enrolled) {
            let floors = std::array::from_fn(|address| with_floor & 1 << address);
            for holder in members(with_floor).map(|address| address as u8) {
                let epoch = Epoch { number: 1, nonce: 1 };
                for away in subsets(with_floor & !(1 << holder)) {
                    for absent in subsets(away) {
                        let returning = away & !absent;
                        let record = |&adoption| Record {
                            epoch,
                            holder,
                            enrolled,
                            absent,
                            returning,
                            floors,
                            adoption,
                        };
                        records.extend(adoptions.iter().map(record));
                    }
                }
            }
        }
    }
    records
}

#[test]
fn the_models_record_has_the_products_witnesses_terms_and_grants() {
    for record in records() {
        let real = in_product(record);
        for address in 0..SERVERS {
            let is_witness =
                real.witnesses_in(None).any(|seats| seats[0].member == member(address));
            assert_eq!(record.names() >> address & 1 == 1, is_witness, "{record:?}");

            let terms = record.terms(address);
            let real_terms = real.terms(None, &member(address), FolderId(address as u64));
            assert_eq!(
                terms.map(|it| (floor(it.floor), it.is_enrolled)),
                real_terms.as_ref().map(|it| (it.floor, it.is_enrolled)),
                "{record:?} at {address}"
            );
            let Some((terms, real_terms)) = terms.zip(real_terms) else { continue };
            let mut granted = record;
            granted.grant(terms, address, 8, 9);
            let mut really_granted = real.clone();
            let epoch = product::Epoch { number: 2, nonce: 8 };
            really_granted.grant(None, &real_terms, epoch, server(address, 9), false);
            assert_eq!(in_product(granted), really_granted);
        }
    }
}

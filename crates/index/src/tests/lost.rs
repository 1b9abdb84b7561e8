//! Records that outlast a loss of their bytes, or of the rest of their change.

use plait_model::query::Detail;
use plait_model::topology::Lost;
use plait_model::{Change, LaneId, OrderKey, Piece, limits};

use super::rig::*;
use crate::Replica;

fn script() -> Script {
    Script::new(Replica::in_memory())
}

/// Of the block that [`data`] makes.
fn loss_of(id: u64) -> Lost {
    Lost { lane: LaneId(1), range: id..id + 1 }
}

fn pieces(asker: &Asker, offset: u64) -> Vec<Piece> {
    asker.file("f", Detail::Range { offset, len: u64::MAX }).0.unwrap().pieces
}

#[test]
fn a_put_whose_bytes_are_lost_yields_to_a_file_but_never_to_nothing() {
    let (mut s, lost) = (script(), [loss_of(200)]);
    s.write(0, 1, "f", put(vec![data(100, 4)]));
    s.write(0, 2, "f", put(vec![data(200, 4)]));
    assert_eq!(Asker { lost: &lost, ..s.now() }.blocks("f"), Some(vec![100]));
    s.write(0, 3, "f", Change::Delete);
    s.write(0, 4, "f", put(vec![data(200, 4)]));
    assert_eq!(Asker { lost: &lost, ..s.now() }.blocks("f"), Some(vec![200]));
}

#[test]
fn a_resent_operation_has_the_bytes_of_the_copy_that_is_left() {
    let (mut s, key) = (script(), OrderKey { time: 2, session: 7 });
    s.write(0, 1, "f", put(vec![data(100, 4)]));
    s.try_write(0, key, "f", &append(200, 4)).unwrap();
    s.try_write(2, key, "f", &append(300, 4)).unwrap();
    for (lost, left) in [(&[200][..], &[100, 300][..]), (&[300], &[100, 200]), (&[200, 300], &[100])] {
        let lost: Vec<_> = lost.iter().copied().map(loss_of).collect();
        assert_eq!(Asker { lost: &lost, ..s.now() }.blocks("f").unwrap(), left);
    }
}

#[test]
fn a_lost_part_of_a_long_rename_is_neither_zeros_nor_part_of_another_file() {
    let (mut s, born, first) = (script(), OrderKey { time: 2, session: 7 }, limits::PIECES as u64 - 1);
    s.write(0, 1, "f", put(vec![data(100, 4)]));
    let beginning = (0..first).map(|at| data(1000 + 2 * at, 1)).chain([Piece::Zeros(8)]).collect();
    s.try_write(0, born, "f", &put(beginning)).unwrap();
    for (part, id) in [(1, 200), (2, 300)] {
        let write = Change::WriteAt { offset: first + 4 * (part - 1), pieces: vec![data(id, 4)] };
        s.try_write(0, OrderKey { session: 7 + part, ..born }, "f", &write.to_file(born)).unwrap();
    }
    assert_eq!(pieces(&s.now(), first), [data(200, 4), data(300, 4)]);

    let lost = [Lost { lane: LaneId(0), range: 2..3 }];
    let [missing, last] = pieces(&Asker { lost: &lost, ..s.now() }, first)[..] else { panic!("two pieces") };
    assert_eq!(missing.block().map(|it| (it.lane, it.offset, missing.size())), Some((LaneId(0), 2, 4)));
    assert_eq!(last, data(300, 4));

    let lost = [Lost { lane: LaneId(0), range: 1..2 }];
    assert_eq!(pieces(&Asker { lost: &lost, ..s.now() }, 0), [data(100, 4)]);
}

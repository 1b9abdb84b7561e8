//! A put's digests last exactly as long as its bytes.

use plait_model::query::Detail;
use plait_model::{Attrs, Change, digests};

use super::rig::{Script, append, data, put};
use crate::Replica;

#[test]
fn digests_outlast_new_attributes_and_no_write() {
    let overwrite = Change::WriteAt { offset: 0, pieces: vec![data(2, 4)] };
    for write in
        [append(2, 4), overwrite, Change::Truncate { size: 2 }, Change::Rewrite, put(vec![data(2, 4)])]
    {
        let (mut script, mut attrs) = (Script::new(Replica::in_memory()), Attrs::default());
        let stat = |script: &Script| script.now().file("f", Detail::Stat).0.unwrap().stat;
        digests::insert(&mut attrs.meta, "md5");
        script.write(0, 1, "f", Change::Put { attrs, pieces: vec![data(1, 4)] });
        script.write(0, 3, "f", Change::SetAttrs { mode: Some(0o600), mtime: Some(9), meta: [].into() });
        assert_eq!((stat(&script).digests.as_deref(), stat(&script).meta.len()), (Some("md5"), 0));
        // It arrives late, and so is not the file's last operation.
        script.write(1, 2, "f", write);
        assert_eq!(stat(&script).digests, None);
    }
}

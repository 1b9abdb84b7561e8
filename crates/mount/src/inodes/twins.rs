//! A change that another mount has made to all names of a hard link.

use plait_client::Stat;
use plait_model::OrderKey;

use super::Inodes;

impl Inodes {
    /// Takes in what is now at each of the inode's names, which stay one file. `last` is the last of the other's changes.
    /// False if its names are no longer these, or one is newer here.
    pub fn observe_all(&mut self, ino: u64, mut now: Vec<Stat>, last: Option<OrderKey>) -> bool {
        let Ok(inode) = self.get(ino) else { return false };
        let follows = |(old, now): (&Stat, &Stat)| {
            old.path == now.path
                && old.lineage.born == now.lineage.born
                && old.lineage.rewritten <= now.lineage.rewritten
        };
        if inode.links() as usize != now.len() || !inode.names().zip(&now).all(follows) {
            return false;
        }
        // Its first name takes the change as an only name would.
        inode.twins.clear();
        inode.shared_since.0 = inode.shared_since.0.max(last);
        let first = now.remove(0);
        self.observe(ino, &first.path, Some(&first));
        self.get(ino).map(|inode| inode.twins = now).is_ok()
    }
}

//! The WAN runs in this process, and plain sockets stand in for the nodes.

use std::io::{ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use plait_dev::{Cluster, Options, Program, Settings, wan};
use plait_net::config::NodeConfig;
use plait_net::deploy;
use tempfile::TempDir;

struct Rig {
    cluster: Cluster,
    _dir: TempDir,
}

impl Rig {
    fn new(options: Options) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let cluster = Cluster::create(dir.path(), &options, Program::new("plait")).unwrap();
        let path = dir.path().to_owned();
        thread::spawn(move || wan::serve(&path).unwrap());
        let deadline = Instant::now() + Duration::from_secs(60);
        while let Err(error) = cluster.traffic() {
            assert!(Instant::now() < deadline, "{error:#}");
            thread::sleep(Duration::from_millis(5));
        }
        Self { cluster, _dir: dir }
    }

    fn node(&self, name: &str) -> NodeConfig {
        NodeConfig::load(&deploy::node_file(self.cluster.dir(), name)).unwrap()
    }

    fn connect(&self, from: &str, to: &str) -> (TcpStream, TcpStream) {
        self.refresh();
        let (from, to) = (self.node(from), self.node(to));
        let listener = TcpListener::bind(to.bind).unwrap();
        let near = TcpStream::connect(&from.routes[&to.id]).unwrap();
        (near, listener.accept().unwrap().0)
    }

    /// The cluster sees no WAN process of its own to tell about changes.
    fn refresh(&self) {
        self.cluster.traffic().unwrap();
    }
}

fn without_delay() -> Options {
    Options { rtt_ms: vec![0.0], ..Options::default() }
}

fn receive(mut end: &TcpStream, patience: Duration) -> Option<u8> {
    let mut byte = [0];
    end.set_read_timeout(Some(patience)).unwrap();
    match end.read_exact(&mut byte) {
        Err(error) if error.kind() == ErrorKind::WouldBlock => None,
        outcome => outcome.map(|()| Some(byte[0])).unwrap(),
    }
}

fn arrives(end: &TcpStream) {
    assert_eq!(receive(end, Duration::from_secs(60)), Some(7));
}

fn passes(mut from: &TcpStream, to: &TcpStream) {
    from.write_all(&[7]).unwrap();
    arrives(to);
}

fn is_held(mut from: &TcpStream, to: &TcpStream) {
    from.write_all(&[7]).unwrap();
    assert_eq!(receive(to, Duration::from_millis(200)), None);
}

/// Sends `size` bytes and the end of the stream, and checks that they arrive.
fn transfer((mut from, mut to): (TcpStream, TcpStream), size: usize) {
    let sent: Vec<u8> = (0..size).map(|at| (at % 251) as u8).collect();
    let (bytes, mut received) = (&sent, Vec::new());
    thread::scope(|scope| {
        scope.spawn(move || from.write_all(bytes).unwrap());
        to.read_to_end(&mut received).unwrap();
    });
    assert!(received == sent);
}

#[test]
fn each_pair_of_sites_has_its_own_delay() {
    let rig = Rig::new(Options::default());
    for (from, to, rtt) in
        [("arden-0", "brisk-1", 40), ("corvel-2", "arden-1", 90), ("brisk-0", "corvel-0", 150)]
    {
        let (near, far) = rig.connect(from, to);
        let start = Instant::now();
        passes(&near, &far);
        passes(&far, &near);
        assert!(start.elapsed() >= Duration::from_millis(rtt));
        let (a, b) = (rig.node(from).id.site, rig.node(to).id.site);
        assert_eq!(rig.cluster.plan().unwrap().round_trip(a, b), Duration::from_millis(rtt));
    }
    assert!(!rig.node("arden-0").routes.contains_key(&rig.node("arden-1").id));
}

#[test]
fn connections_share_the_cap_and_are_counted() {
    let rig = Rig::new(Options { mbit: Some(16.0), ..without_delay() });
    let (dialled, (near, far)) = (rig.connect("arden-0", "brisk-0"), rig.connect("brisk-1", "arden-2"));
    let start = Instant::now();
    thread::scope(|scope| {
        scope.spawn(|| transfer(dialled, 500_000));
        transfer((far, near), 500_000);
    });
    assert!(start.elapsed() >= Duration::from_millis(500));
    let mut traffic = rig.cluster.traffic().unwrap();
    traffic.retain(|traffic| traffic.bytes > 0);
    assert_eq!(traffic, [wan::Traffic { from: "arden".into(), to: "brisk".into(), bytes: 1_000_000 }]);
}

#[test]
fn a_stream_larger_than_the_window_arrives_whole() {
    transfer(Rig::new(Options::default()).connect("arden-0", "brisk-0"), 80 << 20);
}

#[test]
fn a_receiver_that_stops_reading_stops_the_sender() {
    let rig = Rig::new(without_delay());
    let (mut near, _far) = rig.connect("arden-0", "brisk-0");
    near.set_write_timeout(Some(Duration::from_millis(300))).unwrap();
    let block = vec![0; 1 << 20];
    assert!((0..256).any(|_| near.write_all(&block).is_err()));
}

#[test]
fn partitions_are_silent_add_up_and_heal() {
    let rig = Rig::new(without_delay());
    let (ab, ac) = (rig.connect("arden-0", "brisk-0"), rig.connect("arden-0", "corvel-0"));
    rig.cluster.partition("brisk", Some("arden")).unwrap();
    rig.refresh();
    is_held(&ab.0, &ab.1);
    is_held(&ab.1, &ab.0);
    passes(&ac.0, &ac.1);

    rig.cluster.partition_one_way("corvel", None).unwrap();
    rig.refresh();
    is_held(&ac.1, &ac.0);
    passes(&ac.0, &ac.1);
    drop(ab.0);
    assert_eq!(receive(&ab.1, Duration::from_millis(200)), None);

    rig.cluster.heal().unwrap();
    rig.refresh();
    arrives(&ab.1);
    arrives(&ac.0);
}

#[test]
fn a_heal_delivers_nothing_of_a_node_that_died_in_the_partition() {
    let rig = Rig::new(without_delay());
    // A node counts as running while its folder's lock is held.
    let folder = rig.cluster.dir().join("arden-1");
    std::fs::write(folder.join("pid"), "1").unwrap();
    let life = std::fs::File::create(folder.join("lock")).unwrap();
    life.lock().unwrap();
    let (mut dying, living) = (rig.connect("arden-1", "brisk-0"), rig.connect("corvel-0", "brisk-0"));
    passes(&dying.0, &dying.1);
    rig.cluster.partition("brisk", None).unwrap();
    rig.refresh();
    is_held(&dying.0, &dying.1);
    is_held(&living.0, &living.1);
    life.unlock().unwrap();

    rig.cluster.heal().unwrap();
    rig.refresh();
    arrives(&living.1);
    assert_eq!(dying.1.read(&mut [0]).unwrap(), 0);
}

#[test]
fn single_nodes_can_be_cut_off_only_with_node_links() {
    assert!(Rig::new(without_delay()).cluster.partition("arden-0", None).is_err());
    let rig = Rig::new(Options { node_links: true, ..without_delay() });
    let (cut, spared) = (rig.connect("arden-0", "arden-1"), rig.connect("arden-2", "arden-1"));
    rig.cluster.partition_one_way("arden-1", Some("arden-0")).unwrap();
    rig.refresh();
    is_held(&cut.1, &cut.0);
    passes(&cut.0, &cut.1);
    passes(&spared.1, &spared.0);
}

#[test]
fn old_nodes_reach_added_ones_through_the_wan() {
    let rig = Rig::new(without_delay());
    assert_eq!(rig.cluster.add_nodes("brisk", 1, &Settings::default()).unwrap(), ["brisk-3"]);
    assert_eq!(
        rig.cluster.add_nodes("dunmore", 2, &Settings::default()).unwrap(),
        ["dunmore-0", "dunmore-1"]
    );
    for (from, to) in [("arden-0", "brisk-3"), ("arden-0", "dunmore-1"), ("dunmore-0", "corvel-2")] {
        let (near, far) = rig.connect(from, to);
        passes(&near, &far);
    }
    assert!(rig.cluster.add_nodes("brisk", 8, &Settings::default()).is_err());
}

#[test]
fn a_throttle_slows_what_its_node_sends() {
    let rig = Rig::new(Options { node_links: true, ..without_delay() });
    rig.cluster.set_throttle(Some(wan::Throttle { node: rig.node("arden-0").id, mbit: 0.08 })).unwrap();
    let ((mut near, mut far), began) = (rig.connect("arden-0", "brisk-0"), Instant::now());
    near.write_all(&[7; 5000]).unwrap();
    far.read_exact(&mut [0; 5000]).unwrap();
    assert!(began.elapsed() > Duration::from_millis(400));
}

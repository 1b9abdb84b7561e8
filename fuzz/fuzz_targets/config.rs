//! The files that people type, each with a stretch replaced. Loading never panics, no error quotes a
//! private key, and a topology that loads is the same after it is saved.
#![no_main]

use std::{fs, sync::LazyLock};

use plait_fuzz::Snapshot;
use plait_net::config::{ClientConfig, NodeConfig, load_topology, save_topology};
use plait_net::deploy::{DEFAULT_PORT, Deployment, Host, Settings};

const FILES: [&str; 5] = ["hosts", "topology.toml", "a.toml", "a-0/node.toml", "a-0/node.pem"];
/// How an Ed25519 private key goes on after its length, in base 64.
const KEY: &str = "BQYDK2VwBCIEI";
const PLACEMENT: &str = "[[placement]]\ncontainers = ['c']\nsince = 1\nseparate = false\nended = []\n\
                         [[placement.site]]\nname = 'a'\nleft_at = 0\n";

static SOUND: LazyLock<Snapshot> = LazyLock::new(|| {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("hosts"), "a one.invalid # first\na [::1]:7401\n").unwrap();
    let hosts = Host::load_list(&dir.path().join("hosts"), DEFAULT_PORT).unwrap();
    let repair_after = Some(std::time::Duration::from_secs(90));
    let settings = Settings { space_limit: Some(1 << 30), repair_after, ..Settings::default() };
    Deployment::create(dir.path(), &hosts, &settings).unwrap();
    let topology = dir.path().join("topology.toml");
    fs::write(&topology, fs::read_to_string(&topology).unwrap() + PLACEMENT).unwrap();
    load_topology(&topology).unwrap();
    Snapshot::of(dir.path())
});

libfuzzer_sys::fuzz_target!(|input: (u8, u16, u8, &[u8])| {
    let (file, at, removed, inserted) = input;
    let dir = SOUND.harmed(&[]);
    let name = FILES[usize::from(file) % FILES.len()];
    let path = dir.path().join(name);
    let mut text = fs::read(&path).unwrap();
    let at = usize::from(at) % text.len();
    // With a slash, a node's file could name a file outside the folder.
    let inserted = inserted.iter().copied().filter(|byte| name != FILES[3] || !b"/\\".contains(byte));
    text.splice(at..text.len().min(at + usize::from(removed)), inserted);
    fs::write(&path, text).unwrap();
    let loaded = match name {
        "hosts" => Host::load_list(&path, DEFAULT_PORT).map(drop),
        "topology.toml" => load_topology(&path).map(|topology| {
            save_topology(&path, &topology).unwrap();
            assert_eq!(load_topology(&path), Ok(topology));
        }),
        "a.toml" => ClientConfig::load(&path).map(drop),
        _ => NodeConfig::load(&dir.path().join(FILES[3])).map(drop),
    };
    assert!(!loaded.is_err_and(|error| error.cause.contains(KEY)));
});

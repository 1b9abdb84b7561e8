mod common;

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::Duration;

use common::{deployment, hosts};
use plait_model::access::Terms;
use plait_model::topology::{Lost, MemberState};
use plait_model::{LaneId, NodeId, SiteId};
use plait_net::config::{ClientConfig, ConfigError, NodeConfig, load_topology, save_topology};
use plait_net::deploy::{self, Deployment, Host, Settings};
use plait_net::tls::Peer;

fn edit(path: &Path, change: impl FnOnce(String) -> String) {
    fs::write(path, change(fs::read_to_string(path).unwrap())).unwrap();
}

/// Checks that replacing `old` by `new` in `file` gives an error that names that line and `cause`.
fn refused<T: std::fmt::Debug>(file: &str, load: fn(&Path) -> Result<T, ConfigError>, cases: &[[&str; 3]]) {
    let dir = deployment();
    let path = dir.path().join(file);
    let text = fs::read_to_string(&path).unwrap();
    for [old, new, cause] in cases {
        fs::write(&path, text.replacen(old, new, 1)).unwrap();
        let error = load(&path).unwrap_err();
        let line = 1 + text[..text.find(old).unwrap()].matches('\n').count();
        assert_eq!((&error.path, error.line), (&path, Some(line)), "{error}");
        assert!(error.cause.contains(cause), "{error}");
    }
}

#[test]
fn a_nodes_folder_works_alone_in_another_place() {
    let (dir, elsewhere) = (deployment(), tempfile::tempdir().unwrap());
    let folder = elsewhere.path().join("a folder");
    fs::rename(dir.path().join("brisk-1"), &folder).unwrap();
    drop(dir);
    let extra = "space_limit = \"2GiB\"\nrepair_after = \"90s\"\n[routes]\narden-0 = \"gate.invalid:1\"\n";
    edit(&folder.join("node.toml"), |text| text + extra);
    let config = NodeConfig::load(&folder.join("node.toml")).unwrap();
    assert_eq!(config.id, NodeId { site: SiteId(1), number: 1 });
    assert_eq!((config.bind.to_string().as_str(), config.data), ("[::]:7401", folder.join("data")));
    assert_eq!((config.space_limit, config.repair_after), (Some(2 << 30), Some(Duration::from_secs(90))));
    assert_eq!(config.routes[&NodeId { site: SiteId(0), number: 0 }], "gate.invalid:1");
}

#[test]
fn files_saved_on_windows_work() {
    let dir = deployment();
    for file in ["arden.toml", "arden-0/node.toml", "arden-0/node.pem", "arden-0/topology.toml"] {
        edit(&dir.path().join(file), |text| format!("\u{feff}{}", text.replace('\n', "\r\n")));
    }
    let client = ClientConfig::load(&dir.path().join("arden.toml")).unwrap();
    assert_eq!(client.nodes, ["a0.invalid:7400", "a1.invalid:7400"]);
    let node = NodeConfig::load(&deploy::node_file(dir.path(), "arden-0")).unwrap();
    assert_eq!(node.topology, deploy::topology(dir.path()).unwrap());
}

#[test]
fn only_the_owner_can_read_keys() {
    let dir = deployment();
    for file in ["authority.key", "arden.toml", "arden.admin.toml", "arden-0/node.pem"] {
        assert_eq!(fs::metadata(dir.path().join(file)).unwrap().permissions().mode() & 0o777, 0o600);
    }
}

#[test]
fn errors_name_the_file_the_line_and_the_cause() {
    let node_cases = [
        ["bind =", "bnid =", "unknown field `bnid`"],
        ["[::]:7400", "7400", "socket address"],
        ["\"arden-0\"", "\"arden-7\"", "no node \"arden-7\""],
        ["node.pem", "../arden-1/node.pem", "not of arden-0"],
        ["data =", "space_limit = \"lots\"\ndata =", "not a size"],
        ["data =", "repair_after = \"10\"\ndata =", "not a duration"],
        ["data =", "threads = 0\ndata =", "nonzero"],
    ];
    refused("arden-0/node.toml", NodeConfig::load, &node_cases);
    let client_cases = [
        ["site = \"arden\"", "site = arden", "quoted"],
        ["site = \"arden\"", "site = \"Arden\"", "lower-case"],
        ["a1.invalid:7400", "a1.invalid", "not an address"],
        ["\"\"\"\n-----BEGIN PRIVATE KEY-----", "\"\"\"", "no private key"],
    ];
    refused("arden.toml", ClientConfig::load, &client_cases);
    let topology_cases = [
        ["name = \"brisk\"", "name = \"arden\"", "used twice"],
        ["b0.invalid", "a0.invalid", "another node has this address"],
        ["shards", "shard", "unknown field"],
        ["number = 0", "gateway = \"dtn.invalid\"\nnumber = 0", "not an address"],
        ["version =", "cap = [{ from = 'arden', to = 'dun', mbit = 5 }]\nversion =", "no site \"dun\""],
        ["version =", "cap = [{ from = 'arden', to = 'brisk', mbit = 0 }]\nversion =", "nonzero"],
        ["name = \"arden\"", "name = \"arden\"\noutbound_only = true", "needs a gateway"],
    ];
    refused("topology.toml", load_topology, &topology_cases);
}

#[test]
fn a_topology_survives_saving() {
    let dir = deployment();
    let mut topology = deploy::topology(dir.path()).unwrap();
    topology.sites[0].nodes[0].machine = "rack \"4\"\n".into();
    topology.sites[1].retired = true;
    topology.sites[1].nodes[1].state = MemberState::Removed;
    topology.lost.push(Lost { lane: LaneId(u64::MAX), range: 5..1 << 50, time: 1 << 60 });
    topology.ended.insert(LaneId::new(NodeId { site: SiteId(1), number: 0 }, 7));
    topology.wan.caps.insert((SiteId(1), SiteId(0)), 500.try_into().unwrap());
    topology.wan.gateways.insert(NodeId { site: SiteId(0), number: 1 }, "dtn.invalid:443".into());
    topology.wan.outbound_only = Some(SiteId(0));
    save_topology(&dir.path().join("copy.toml"), &topology).unwrap();
    assert_eq!(load_topology(&dir.path().join("copy.toml")).unwrap(), topology);
}

#[test]
fn old_nodes_get_a_new_site_at_once_and_a_larger_one_when_that_is_applied() {
    let dir = deployment();
    let mut deployment = Deployment::open(dir.path()).unwrap();
    let file = |name| NodeConfig::load(&deploy::node_file(dir.path(), name)).unwrap().topology;
    let names = ["arden-0", "brisk-0", "corvel-1", "arden-2", "dunmore-0"];
    for site in ["corvel=::1,c1.invalid", "arden=a2.invalid", "dunmore=d0.invalid,d1.invalid"] {
        deployment.add(&hosts(&[site]), &Settings::default()).unwrap();
    }
    assert_eq!(names.map(|name| file(name).version), [2, 2, 2, 4, 4]);
    names[3..].iter().for_each(|name| assert_eq!(file(name), *deployment.topology()));
    deployment.set_topology(deployment.topology().clone()).unwrap();
    names.iter().for_each(|name| assert_eq!(file(name), *deployment.topology()));
    let path = dir.path().join("kim.toml");
    deployment.issue("corvel", "kim@lab", false, Terms::default(), &path).unwrap();
    let client = ClientConfig::load(&path).unwrap();
    assert_eq!(client.nodes, ["[::1]:7400", "c1.invalid:7400"]);
    assert_eq!(*client.identity.peer(), Peer::Client { principal: "kim@lab".into(), admin: false });
}

#[test]
fn a_refused_change_writes_nothing() {
    let dir = deployment();
    let contents =
        || (fs::read_dir(dir.path()).unwrap().count(), fs::read(dir.path().join("authority.key")).unwrap());
    let (before, settings) = (contents(), Settings::default());
    assert!(Deployment::create(dir.path(), &hosts(&["dun=d0,d1"]), &settings).is_err());
    let mut deployment = Deployment::open(dir.path()).unwrap();
    for site in ["arden=a0.invalid", "dun=d0", "dun=d0:1,d0:2", "../dun=d0,d1", "topology=d0,d1"] {
        assert!(deployment.add(&hosts(&[site]), &settings).is_err(), "{site}");
    }
    assert!(deployment.issue("arden", "a/b", false, Terms::default(), &dir.path().join("new.toml")).is_err());
    assert_eq!((contents(), deployment.topology().version), (before, 1));
}

#[test]
fn a_host_list_takes_comments_ports_and_machines() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("hosts");
    fs::write(&path, "\u{feff}# site host\r\narden a0\r\n\r\narden\ta1:9 rack1 # spare\r\n").unwrap();
    let mut expected = hosts(&["arden=a0:5,a1:9"]);
    expected[1].machine = Some("rack1".into());
    assert_eq!(Host::load_list(&path, 5).unwrap(), expected);
    fs::write(&path, "arden a0\narden a1:http\n").unwrap();
    assert_eq!(Host::load_list(&path, 5).unwrap_err().line, Some(2));
}

#[test]
fn a_host_list_is_not_silently_misread() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("hosts");
    let load = |text: &str| {
        fs::write(&path, text).unwrap();
        Host::load_list(&path, 5).map_err(|error| error.cause)
    };
    assert_eq!(load("arden a0 # old Mac\rarden a1\r"), Ok(hosts(&["arden=a0:5,a1:5"])));
    assert!(load("arden a0 7401\n").unwrap_err().contains("HOST:PORT"));
    assert!(load("arden 0.0.0.0\n").unwrap_err().contains("listening"));
    assert!(load("# none\n").unwrap_err().contains("no hosts"));
    let one_machine = load("arden A0.lab:1\narden a0.lab.:2\n").unwrap();
    let error = Deployment::create(dir.path(), &one_machine, &Settings::default()).err().unwrap();
    assert!(error.cause.contains("two machines"), "{error}");
}

#[test]
fn a_node_file_is_not_silently_misread() {
    let dir = deployment();
    let path = deploy::node_file(dir.path(), "arden-0");
    let text = fs::read_to_string(&path).unwrap();
    for (lines, cause) in [
        ("data = 'data'\nrepair_after = '10M'", "30 days"),
        ("data = 'data'\nspace_limit = '500'", "unit"),
        ("data = 'data'\nspace_limit = '10B'", "only 10 bytes"),
        ("data = 'data'\naudit_limit = '2kB'", "only 2000 bytes"),
        ("data = '~/plait'", "whole path"),
        ("data = '~kim/plait'", "whole path"),
        ("data = '/scratch/$USER'", "whole path"),
        ("data = 'data'\naudit = '${LOGS}/plait'", "`audit`"),
        ("data\u{a0}= 'data'", "no-break space"),
    ] {
        fs::write(&path, text.replace("data = \"data\"", lines)).unwrap();
        let error = NodeConfig::load(&path).unwrap_err();
        assert!(error.cause.contains(cause), "{error}");
    }
}

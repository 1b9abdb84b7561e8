//! A dev cluster's S3 endpoints. `SITE.s3/` has a folder for each, and their users' client files.

mod client;

use std::fs::{self, File};
use std::io::Write;
use std::net::{SocketAddr, TcpStream};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use plait_net::config::ClientConfig;
use plait_net::deploy::Deployment;
use plait_s3::Keys;

pub use self::client::{S3Client, S3Settings};
use crate::daemon::Daemon;
use crate::ready::supervise;
use crate::{Cluster, ports};

/// At each site.
const ENDPOINTS: usize = 2;
/// The name in the credentials behind `SITE.s3.env`.
const USER: &str = "s3";

/// The endpoints below one entry of a cluster's directory.
pub(crate) fn daemons_in(folder: &Path) -> impl Iterator<Item = Daemon> + use<> {
    let folders: [_; ENDPOINTS] = std::array::from_fn(|number| folder.join(number.to_string()));
    folders.into_iter().filter(|folder| folder.join("address").exists()).map(|folder| Daemon { folder })
}

fn address_of(endpoint: &Daemon) -> Result<SocketAddr> {
    let file = endpoint.folder.join("address");
    let read = || anyhow::Ok(fs::read_to_string(&file)?.trim().parse()?);
    read().with_context(|| format!("cannot read {}", file.display()))
}

impl Cluster {
    fn s3_folder(&self, site: &str) -> PathBuf {
        self.dir().join(format!("{site}.s3"))
    }

    /// The variables that S3 clients need. The file exists once the site has endpoints.
    pub fn s3_env_file(&self, site: &str) -> PathBuf {
        self.dir().join(format!("{site}.s3.env"))
    }

    /// Writes the files of two endpoints at each site that has none. [`Self::up`] starts them from then on.
    pub fn add_s3(&self) -> Result<()> {
        let deployment = Deployment::open(self.dir())?;
        for site in self.sites()?.iter().filter(|site| !self.s3_env_file(site).exists()) {
            let (folder, mut urls) = (self.s3_folder(site), Vec::new());
            for number in 0..ENDPOINTS {
                let endpoint = Daemon { folder: folder.join(number.to_string()) };
                if address_of(&endpoint).is_err() {
                    fs::create_dir_all(&endpoint.folder)?;
                    fs::write(
                        endpoint.folder.join("address"),
                        format!("{}\n", ports::claim(self.dir(), 1)?[0]),
                    )?;
                }
                urls.push(format!("http://{}", address_of(&endpoint)?));
            }
            let client_file = folder.join(format!("users/{USER}.toml"));
            fs::create_dir_all(folder.join("users"))?;
            deployment.issue(site, USER, false, Default::default(), &client_file)?;
            let keys = Keys::of(&ClientConfig::load(&client_file)?);
            let (first, all) = (&urls[0], urls.join(","));
            let text =
                format!("AWS_ENDPOINT_URL={first}\n{keys}\nAWS_REGION={site}\nPLAIT_S3_ENDPOINTS={all}\n");
            let mut file =
                File::options().write(true).create_new(true).mode(0o600).open(self.s3_env_file(site))?;
            file.write_all(text.as_bytes())?;
        }
        Ok(())
    }

    /// Each endpoint's name, such as `arden.s3/0`, and its process if it is running.
    pub fn s3_pids(&self) -> Result<Vec<(String, Option<u32>)>> {
        let mut all = Vec::new();
        for site in self.sites()? {
            for (number, endpoint) in daemons_in(&self.s3_folder(&site)).enumerate() {
                all.push((format!("{site}.s3/{number}"), endpoint.pid()?));
            }
        }
        Ok(all)
    }

    pub(crate) fn start_s3(&self) -> Result<()> {
        for site in self.sites()? {
            let folder = self.s3_folder(&site);
            for endpoint in daemons_in(&folder) {
                let address = address_of(&endpoint)?;
                let command = || {
                    self.command(&["s3", "--listen", &address.to_string(), "--users"], &folder.join("users"))
                };
                let accepts = || Ok(TcpStream::connect(address).map(drop)?);
                supervise(&format!("an S3 endpoint of {site}"), &endpoint, false, command, accepts)?;
            }
        }
        Ok(())
    }
}

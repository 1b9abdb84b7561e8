//! Who may use the endpoint. It has each user's client file, and opens sessions with that.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::SystemTime;
use std::{fmt, fs, io};

use anyhow::{Context, ensure};
use parking_lot::{Mutex, RwLock};
use plait_client::ClientConfig;
use plait_model::access::{KeyId, Terms};
use rustix::io::Errno;
use s3s::S3Result;
use s3s::auth::{S3Auth, SecretKey};

use crate::error::{Result, error};

/// A user's S3 keys. They follow from the client file, so all endpoints agree on them.
pub struct Keys {
    access: String,
    secret: String,
}

impl Keys {
    pub fn of(config: &ClientConfig) -> Self {
        let access = format!("PLAIT{}", config.identity.credential().key).to_uppercase();
        Self { access, secret: hex::encode(&config.identity.derive_secret("S3 secret access key")[..20]) }
    }
}

/// As two environment variables.
impl fmt::Display for Keys {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "AWS_ACCESS_KEY_ID={}\nAWS_SECRET_ACCESS_KEY={}", self.access, self.secret)
    }
}

pub struct User {
    pub config: ClientConfig,
    pub key: KeyId,
    pub terms: Terms,
    keys: Keys,
}

#[derive(Clone)]
pub enum UserFiles {
    One(PathBuf),
    /// All `*.toml` in this directory.
    Directory(PathBuf),
}

/// A file's path, with its mtime and length unless it cannot be read.
type Version = (PathBuf, Option<(SystemTime, u64)>);

impl UserFiles {
    fn versions(&self) -> anyhow::Result<Vec<Version>> {
        let mut paths = match self {
            Self::One(path) => vec![path.clone()],
            Self::Directory(dir) => {
                let list = || fs::read_dir(dir)?.map(|it| Ok(it?.path())).collect::<io::Result<Vec<_>>>();
                let paths = list().with_context(|| format!("cannot list {}", dir.display()))?;
                paths.into_iter().filter(|path| path.extension() == Some("toml".as_ref())).collect()
            }
        };
        paths.sort();
        let stamp = |path: &PathBuf| fs::metadata(path).and_then(|it| Ok((it.modified()?, it.len()))).ok();
        Ok(paths.into_iter().map(|path| (path.clone(), stamp(&path))).collect())
    }
}

/// Whether the process lacked descriptors or memory, which says nothing about the users.
fn is_shortage(error: &anyhow::Error) -> bool {
    let errno = error.downcast_ref().and_then(Errno::from_io_error);
    matches!(errno, Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM))
}

struct Files {
    source: UserFiles,
    loaded: Vec<Version>,
    /// That of the first file. Requests are consistent only within a site.
    site: Option<String>,
}

#[derive(Clone)]
pub struct Users {
    files: Arc<Mutex<Files>>,
    by_access_key: Arc<RwLock<HashMap<String, Arc<User>>>>,
}

impl Users {
    pub fn load(source: UserFiles) -> anyhow::Result<Self> {
        let files = Mutex::new(Files { source, loaded: Vec::new(), site: None }).into();
        let users = Self { files, by_access_key: Arc::default() };
        users.reload()?.into_iter().next().map_or(Ok(users), Err)
    }

    /// Reads the files again if any has changed. It leaves out the unusable ones, or all if their directory is, and returns why.
    pub fn reload(&self) -> anyhow::Result<Vec<anyhow::Error>> {
        let mut files = self.files.lock();
        let (mut users, mut flaws) = (HashMap::new(), Vec::new());
        let versions = files.source.versions().or_else(|error| match is_shortage(&error) {
            true => Err(error),
            false => {
                flaws.push(error);
                Ok(Vec::new())
            }
        })?;
        if versions == files.loaded {
            return Ok(flaws);
        }
        for (path, _) in &versions {
            let mut load = || {
                let config = plait_client::load_config(path)?;
                let site = files.site.get_or_insert_with(|| config.site.clone());
                let (file, other) = (path.display(), &config.site);
                ensure!(site == other, "{file} is for the site {other}, and this endpoint serves {site}");
                let (credential, keys) = (config.identity.credential(), Keys::of(&config));
                Ok(User { config, key: credential.key, terms: credential.terms, keys })
            };
            match load() {
                Ok(user) => _ = users.insert(user.keys.access.clone(), Arc::new(user)),
                Err(flaw) => flaws.push(flaw),
            }
        }
        (files.loaded, *self.by_access_key.write()) = (versions, users);
        Ok(flaws)
    }

    pub fn find(&self, access_key: &str) -> Result<Arc<User>> {
        let user = self.by_access_key.read().get(access_key).cloned();
        user.ok_or_else(|| error!(InvalidAccessKeyId, "this endpoint has no user with that access key"))
    }

    pub fn all(&self) -> Vec<Arc<User>> {
        self.by_access_key.read().values().cloned().collect()
    }
}

#[async_trait::async_trait]
impl S3Auth for Users {
    async fn get_secret_key(&self, access_key: &str) -> S3Result<SecretKey> {
        Ok(self.find(access_key)?.keys.secret.as_str().into())
    }
}

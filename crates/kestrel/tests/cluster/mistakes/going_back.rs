//! A dry run or a start that fails leaves an earlier release's folder as it was.

use std::{
    collections::BTreeMap,
    fs,
    net::TcpListener,
    path::{Path, PathBuf},
};

use kestrel_node::config::Config;
use tokio::process::Command;

use crate::harness::kestrel;

const FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/0.1.0.tar.gz");

/// Every file's bytes, and every folder with none.
fn contents(path: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let inside = path.read_dir().into_iter().flatten().flat_map(|it| contents(&it.unwrap().path()));
    inside.chain([(path.to_owned(), fs::read(path).unwrap_or_default())]).collect()
}

#[tokio::test]
async fn a_dry_run_and_a_failed_start_change_nothing_in_a_folder_of_release_0_1() {
    let home = tempfile::tempdir().unwrap();
    let tar = Command::new("tar").current_dir(&home).args(["-xzf", FIXTURE]).status().await;
    assert!(tar.unwrap().success());
    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    for name in ["log-1", "ledger-1", "rpc-1"] {
        let path = home.path().join(format!(".kestrel/nodes/{name}/config.toml"));
        let config = Config { listen: taken.local_addr().unwrap(), ..Config::read(&path).unwrap() };
        fs::write(&path, toml::to_string(&config).unwrap()).unwrap();
        let (path, before) = (path.to_str().unwrap(), contents(&config.data_dir));
        if name != "rpc-1" {
            let ran = kestrel(home.path(), &["replica", "recover", "--config", path]).await;
            assert!(ran.succeeded().contains("got to term"));
            assert!(contents(&config.data_dir) == before, "the dry run changed {name}");
        }
        kestrel(home.path(), &["node", "--config", path]).await.failed_naming(&["listen"]);
        assert!(contents(&config.data_dir) == before, "the failed start changed {name}");
    }
}

//! `kestrel init` refuses what is unsafe or of no use. No node runs here, so no address is dialled.

use std::{fs, path::Path};

use kestrel_chain::{CallRequest, StateView, call, genesis_block};
use kestrel_net::files;
use kestrel_node::config::Config;
use kestrel_protocol::{Genesis, genesis::COIN};
use tempfile::TempDir;

use crate::{
    harness::{Ran, kestrel},
    hosts::{self, REPLICAS, WORKERS},
};

const FUNDED: &str =
    "chain.private = false\nchain.accounts.0x00000000000000000000000000000000000000aa = '5'\n";
const ARCHIVE: &str = "archive.url = 'file:///mnt/first'\n";
/// The first of the Anvil and Hardhat accounts.
const KNOWN: &str = "0xf39Fd6e51aad88F6F4ce6aB8827279cffFb92266";

/// A host with two replicas at each of these sites. The first has the other nodes too.
fn hosts(sites: &[&str]) -> String {
    let host = |(n, site)| {
        let workers = if n == 1 { WORKERS } else { "" };
        let place = format!("name = 'h{n}'\nsite = '{site}'\naddress = '192.0.2.{n}'");
        format!("[[host]]\n{place}\n{REPLICAS}\n{workers}\n")
    };
    (1..).zip(sites).map(host).collect()
}

async fn sound_chain() -> String {
    FUNDED.to_owned() + ARCHIVE + &hosts::own_tokens() + &hosts::own_keys("alder").await
}

async fn init(home: &Path, description: &str, flags: &[&str]) -> Ran {
    fs::write(home.join("hosts.toml"), description).unwrap();
    kestrel(home, &[&["init", "hosts.toml"], flags].concat()).await
}

#[tokio::test]
async fn an_unsafe_deployment_is_refused_and_one_that_exists_stays_manageable() {
    let spread = hosts(&["a", "a", "b", "b", "c"]);
    let listening = hosts(&["a"]).replace("address = '192.0.2.1'", "listen = '0.0.0.0'");
    for (description, why) in [
        (format!("chain.dev_accounts = true\n{spread}"), "everybody knows"),
        (format!("chain.dev_wallets = 1\n{spread}"), "everybody knows"),
        (format!("chain.accounts.{KNOWN} = '5'\n{spread}"), "everybody knows"),
        (format!("chain.dev_accounts = true\n{listening}"), "everybody knows"),
        (spread.clone(), "no account is funded"),
        (FUNDED.to_owned() + &spread, "there is no [archive]"),
        (FUNDED.replace("'5'", "'0'") + &spread, "no account is funded"),
        (FUNDED.to_owned() + &hosts(&["a", "a", "a", "b", "c"]), "3 of the 5 ledgers"),
        (FUNDED.to_owned() + &spread.replace("address = '192.0.2.2'", ""), "h2 has no `address`"),
    ] {
        let home = TempDir::new().unwrap();
        init(home.path(), &description, &[]).await.failed_naming(&[why, "--allow-unsafe"]);
        assert!(!home.path().join("deployment/genesis.json").exists());
        init(home.path(), &description, &["--allow-unsafe"]).await.succeeded();
        let grown = description.replace("provers = 1", "provers = 2");
        assert!(init(home.path(), &grown, &[]).await.succeeded().contains(why));
    }

    let (home, sound) = (TempDir::new().unwrap(), sound_chain().await + &spread);
    let mistyped = format!("chain.accounts.{} = '5'\n{sound}", KNOWN.replace("266", "267"));
    init(home.path(), &mistyped, &[]).await.failed_naming(&["checksum"]);
    init(home.path(), &sound, &[]).await.succeeded();
    let added = sound + "[[host]]\nname = 'late'\nprovers = 1";
    init(home.path(), &added, &[]).await.failed_naming(&["late has no `address`"]);
}

#[tokio::test]
async fn an_archive_that_was_changed_in_a_nodes_config_is_not_put_back() {
    let (home, first) = (TempDir::new().unwrap(), sound_chain().await + &hosts(&["a"]));
    let (home, nodes) = (home.path(), first.replace(ARCHIVE, ""));
    init(home, &first, &[]).await.succeeded();
    let config = home.join("deployment/nodes/log-1/config.toml");
    let written = fs::read_to_string(&config).unwrap();
    for (from, to) in [("/mnt/first", "/mnt/second"), ("1day", "30days")] {
        let edited = written.replace(from, to);
        fs::write(&config, &edited).unwrap();
        init(home, &first, &[]).await.failed_naming(&["log-1", from, to, "--change-archive"]);
        assert_eq!(fs::read_to_string(&config).unwrap(), edited);
    }
    let grown = nodes.replace("logs = 1", "logs = 2");
    init(home, &grown, &[]).await.failed_naming(&["log-2 would have no archive"]);
    init(home, &first, &["--change-archive"]).await.succeeded();
    assert_eq!(fs::read_to_string(&config).unwrap(), written);
}

#[tokio::test]
async fn a_value_is_read_as_it_was_meant_or_refused_by_name() {
    let sound = sound_chain().await + &hosts(&["a"]);
    let refuses = async |description: String, words: &[&str]| {
        init(TempDir::new().unwrap().path(), &description, &[]).await.failed_naming(words);
    };
    refuses(format!("archive.retain = '3M'\n{sound}"), &["retain", "minutes or months"]).await;
    for lease in ["2s", "8d", "600", "7500ms"] {
        refuses(format!("archive.lease = '{lease}'\n{sound}"), &["lease", lease]).await;
    }
    for typo in [
        "192.0.2.256",
        "192.0.2",
        "192.000.002.025",
        "192.0.2.1.5",
        "192.0.2.l",
        "192.0.2.1O",
        "192.O.2.1",
        "192.0.2-1",
        "3221225985",
        "0xC0000201",
    ] {
        refuses(sound.replace("192.0.2.1", typo), &["address", typo, "mistyped"]).await;
    }
    for (twin, why) in [
        ("east-1 ", "2 of the 3 ledgers"),
        ("\u{a0}East-1", "2 of the 3 ledgers"),
        ("east 1", "differ only"),
        ("east\u{2013}1", "differ only"),
        ("east-1\u{200b}", "differ only"),
        ("\u{ff45}ast-1", "differ only"),
        (" ", "no letter"),
    ] {
        refuses(FUNDED.to_owned() + &hosts(&["east-1", twin, "west"]), &["site", why]).await;
    }
    let forgotten = hosts(&["a", "b", "c"]).replace("site = 'b'", "");
    refuses(FUNDED.to_owned() + &forgotten, &["site", "h2"]).await;

    for (name, listen) in [
        ("Localhost", "127.0.0.1"),
        ("kestrel.localhost", "127.0.0.1"),
        ("1st.2.example", "0.0.0.0"),
    ] {
        let home = TempDir::new().unwrap();
        init(home.path(), &sound.replace("192.0.2.1", name), &[]).await.succeeded();
        let config = Config::read(&home.path().join("deployment/nodes/rpc-1/config.toml")).unwrap();
        assert_eq!(config.public.unwrap().listen.ip().to_string(), listen);
    }
}

#[tokio::test]
async fn a_contract_goes_into_genesis_only_if_it_is_well_formed_and_then_cannot_change() {
    const AT: &str = "0x00000000000000000000000000000000000c0de1";
    let (home, own) =
        (TempDir::new().unwrap(), hosts::own_tokens() + &hosts::own_keys("alder").await);
    let with = |at: &str, fields: &str| {
        let contract = format!("chain.accounts.{AT} = '2'\nchain.contracts.{at} = {{ {fields} }}");
        format!("{FUNDED}{ARCHIVE}{contract}\n{own}{}", hosts(&["a", "b", "c"]))
    };
    for (at, fields, why) in [
        (AT, "code = '0x'", "runtime bytecode"),
        (AT, "code = '0xef0100'", "runtime bytecode"),
        (AT, "storage = {}", "code"),
        (AT, "code = '0x00', storage = { 10 = '0x1' }", "not a hex number"),
        (AT, "code = '0x00', storage = { 0x1 = '0x1', 0x01 = '0x2' }", "listed twice"),
        (&KNOWN.replace("Fd6", "fd6"), "code = '0x00'", "checksum"),
        ("0x0000000000000000000000000000000000000001", "code = '0x00'", "precompiles"),
        ("0x0000000000000000000000000000000000007447", "code = '0x00'", "built-in contract"),
    ] {
        init(home.path(), &with(at, fields), &[]).await.failed_naming(&[why]);
    }

    // It returns its slot 0.
    let description = with(AT, "code = '0x5f545f5260205ff3', storage = { 0x0 = '0x2a' }");
    for _ in 0..2 {
        init(home.path(), &description, &[]).await.succeeded();
    }
    let genesis: Genesis = files::read_json(&home.path().join("deployment/genesis.json")).unwrap();
    let (block, to) = (genesis_block(&genesis, &[]).unwrap(), AT.parse().unwrap());
    let called = call(&genesis.params, &block, &CallRequest { to: Some(to), ..Default::default() });
    assert_eq!((block.hash(), called.unwrap().output[31]), (genesis.hash, 0x2a));
    assert_eq!(block.account(to).balance.to::<u128>(), 2 * COIN);
    let changed = description.replace("0x2a", "0x2b");
    init(home.path(), &changed, &[]).await.failed_naming(&["contracts", "cannot change"]);
}

#[tokio::test]
async fn tls_is_turned_off_with_its_url_but_never_the_operators_own() {
    let home = TempDir::new().unwrap();
    let (home, path) = (home.path(), home.path().join("deployment/nodes/rpc-1/config.toml"));
    let host =
        |is_on| format!("[[host]]\nname = 'one'\nrpc_tls = {is_on}\n{REPLICAS}\n{WORKERS}\n");
    let config = || fs::read_to_string(&path).unwrap();
    for is_on in [true, false, true] {
        let cluster = hosts::init(home, &host(is_on)).await;
        assert_eq!(
            [cluster.rpc[0].starts_with("https"), config().contains("public.pem")],
            [is_on; 2]
        );
    }
    fs::write(&path, config().replace("public.pem", "own.pem")).unwrap();
    fs::write(home.join("hosts.toml"), host(false)).unwrap();
    kestrel(home, &["init", "hosts.toml"]).await.failed_naming(&["rpc-1", "own.pem", "rpc_tls"]);
}

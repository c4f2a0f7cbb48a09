use std::{path::Path, time::Duration};

use kestrel_protocol::Role;

use super::*;

fn parse(text: &str) -> Result<Workload, WorkloadError> {
    Workload::parse(text, Path::new("w.toml"))
}

#[test]
fn the_reference_workload_is_the_defaults() {
    let reference = parse(include_str!("../../../workloads/harrowgate.toml")).unwrap();
    assert_eq!(reference, parse("").unwrap());
    assert_eq!(reference.floor(), Duration::from_secs(17));
}

#[test]
fn every_shipped_workload_parses() {
    let mut folders = vec![Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads")];
    while let Some(folder) = folders.pop() {
        for path in folder.read_dir().unwrap().map(|entry| entry.unwrap().path()) {
            if path.is_dir() {
                folders.push(path);
            } else if path.extension().is_some_and(|extension| extension == "toml") {
                Workload::load(&path).unwrap();
            }
        }
    }
}

#[test]
fn a_phase_overrides_the_load_for_itself_only() {
    let text =
        "[load]\ntx_per_s = 7\n[[phase]]\nedit_mix = { revoke = 2 }\n[[phase]]\ntx_per_s = 0.5";
    let [first, second] = &parse(text).unwrap().phases[..] else { panic!("two phases") };
    assert_eq!((first.load.tx_per_s, second.load.tx_per_s), (7.0, 0.5));
    let used: Vec<_> = first.load.edit_mix.0.iter().filter(|(_, weight)| *weight > 0.0).collect();
    assert_eq!(used, [&(EditKind::Revoke, 2.0)]);
    assert_eq!(second.load.edit_mix, Load::default().edit_mix);
}

#[test]
fn a_fault_on_every_role_is_one_fault_for_each() {
    let faults = parse("[[fault]]\nrole = 'every'\npick = 'leader'").unwrap().faults;
    let roles = [Role::Ledger, Role::Log, Role::Builder, Role::Prover, Role::Verifier, Role::Rpc];
    let expected = roles.map(|role| Fault { pick: Pick::Leader, ..Fault::new(Action::Kill, role) });
    assert_eq!(faults, expected);
}

#[test]
fn faults_have_defaults_and_may_last_for_ever() {
    let faults = parse("[[fault]]\n[[fault]]\nrole = 'log'\npick = 2\nfor_s = 0").unwrap().faults;
    let summary = |fault: &Fault| (fault.action, fault.role, fault.pick, fault.lasts);
    let ten = Some(Duration::from_secs(10));
    assert_eq!(summary(&faults[0]), (Action::Kill, Role::Builder, Pick::Any, ten));
    assert_eq!(summary(&faults[1]), (Action::Kill, Role::Log, Pick::Count(2), None));
}

#[test]
fn round_trips_are_listed_pair_by_pair_and_imply_the_count() {
    let sites = parse("[sites]\nround_trips_ms = [20, 70, 89]").unwrap().sites;
    let between = [(0, 1), (2, 0), (1, 2), (1, 1)].map(|(a, b)| sites.round_trip_ms(a, b));
    assert_eq!((sites.count, between), (3, [20, 70, 90, 0]));
    let equal = parse("[sites]\ncount = 4\nround_trip_ms = 70").unwrap().sites;
    assert_eq!([equal.round_trip_ms(0, 1), equal.round_trip_ms(3, 2)], [72, 72]);
}

#[test]
fn a_byte_order_mark_and_crlf_are_accepted() {
    assert_eq!(parse("\u{feff}seed = 9\r\n[load]\r\nleg_share = 0\r\n").unwrap().seed, 9);
}

#[test]
fn each_mistake_names_its_key() {
    for (text, expected) in [
        ("sead = 1", "sead"),
        ("drain_s = -1", "drain_s"),
        ("load = 3", "load"),
        ("[phase]", "phase"),
        ("[system]\nproof_s = [20, 5]", "system.proof_s"),
        ("[system]\nproof_s = 15", "system.proof_s"),
        ("[population]\nwallets = 1.5", "population.wallets"),
        ("[load]\nleg_share = nan", "load.leg_share"),
        ("[load]\ncontract_share = 0.5", "load.contract_share"),
        ("[system]\nprivate = true\n[load]\nerc20_share = 0\ncontract_share = 0.1", "system"),
        ("[load]\nleg_share = 0.6", "load.leg_share"),
        ("[load]\nduration_s = 5", "load.duration_s"),
        ("[load]\nedit_bank = 41", "load.edit_bank"),
        ("[load]\nedit_mix = { creat = 1 }", "load.edit_mix.creat"),
        ("[load]\nbad_leg_mix = {}", "load.bad_leg_mix"),
        ("[[phase]]\n[[phase]]\nramp = 1", "phase[2].ramp"),
        ("[[fault]]\nrole = 'operator'", "fault[1].role"),
        ("[[fault]]\nrole = 'every'\naction = 'compete'", "fault[1].role"),
        ("[[fault]]\naction = 'capped_link'\nmbit_s = 0", "fault[1].mbit_s"),
        ("[[maintenance]]\nturns = 'rack'", "maintenance[1].turns"),
        ("[[fault]]\npick = 'leaders'", "fault[1].pick"),
        ("[[maintenance]]\nkill_leaders = true", "maintenance[1].kill_leaders"),
        ("[[maintenance]]\naction = 'activate'\nshare = 0.5", "maintenance[1].share"),
        ("[[fault]]\nrole = 'participant'\npick = 'leader'", "fault[1].pick"),
        ("[[fault]]\naction = 'slow_proofs'\nrole = 'rpc'", "fault[1].role"),
        ("[[fault]]\naction = 'slow_proofs'\nfactor = 0.5", "fault[1].factor"),
        ("[sites]\nround_trip_ms = 80", "sites.round_trip_ms"),
        ("[sites]\nround_trips_ms = [20, 70]", "sites.round_trips_ms"),
        ("[sites]\nround_trips_ms = [20, -70, 90]", "sites.round_trips_ms"),
        ("[sites]\ncount = 2\nround_trips_ms = [20, 70, 90]", "sites.round_trips_ms"),
        ("[sites]\ncount = 3\nround_trips_ms = []", "sites.round_trips_ms"),
        ("[sites]\nround_trip_ms = 20\nround_trips_ms = [20]", "sites.round_trips_ms"),
        ("[stock]\ntls = 'yes'", "stock.tls"),
        ("[stock]\nurl = '/'", "stock.url"),
        ("[stock]\nreads_per_payment = -1", "stock.reads_per_payment"),
        ("[load]\nunknown_token_share = 2", "load.unknown_token_share"),
        ("[load]\nrespend_share = -0.1", "load.respend_share"),
        ("[[phase]]\nresend_shed = 1", "phase[1].resend_shed"),
        ("[[fault]]\naction = 'slow_execution'\nrole = 'log'", "fault[1].role"),
        ("[[fault]]\naction = 'slow_execution'\nrole = 'site'", "fault[1].role"),
        ("[[fault]]\naction = 'slow_execution'\nfactor = 0", "fault[1].factor"),
        ("[[fault]]\naction = 'few_cores'\ncores = 0", "fault[1].cores"),
        ("fault = [{ action = 'few_cores' }, { action = 'few_cores', at_s = 9 }]", "fault"),
        ("[[fault]]\ncores = 2", "fault[1].cores"),
        ("[[fault]]\npick = 0", "fault[1].pick"),
        ("[[fault]]\naction = 'restart_old'\nat_s = 19", "fault[1].disk_age_s"),
        ("[[fault]]\naction = 'drop_replies'", "fault[1].role"),
        ("[[fault]]\naction = 'compete'\npick = 'leader'", "fault[1].pick"),
        ("[[fault]]\ndrop_share = 0.5", "fault[1].drop_share"),
        ("[[fault]]\naction = 'slow_link'\nsync_ms = 5", "fault[1].sync_ms"),
        ("[[fault]]\naction = 'slow_disk'\nsync_ms = -1", "fault[1].sync_ms"),
        ("[[fault]]\naction = 'slow_cpu'\ncpu_share = 0", "fault[1].cpu_share"),
        ("[[fault]]\naction = 'fail_sync'\nfiles = 3", "fault[1].files"),
    ] {
        match parse(text) {
            Err(WorkloadError::Key { key, .. }) => assert_eq!(key, expected),
            other => panic!("{text}: {other:?}"),
        }
    }
}

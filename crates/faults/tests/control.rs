//! The folder of faults. It takes over its process, so it has a test binary of its own.

use std::fs;

use kestrel_faults::{Control, Fault, clock_offset_ms, simulated_boot};

#[tokio::test]
async fn a_node_has_the_faults_in_its_folder_from_its_start_and_after_each_change() {
    let dir = tempfile::tempdir().unwrap();
    let control = Control::beside(&dir.path().join("a-long-name".repeat(12)).join("config.toml"));
    control.add("leap", &Fault::Clock { offset_ms: 500 }).unwrap();
    control.cut_power().unwrap();
    assert!(!control.apply().await.unwrap());
    control.obey(&dir.path().join("data")).unwrap();
    assert_eq!((clock_offset_ms(), simulated_boot().is_some()), (500, true));
    assert!(control.obey(&dir.path().join("data")).is_err());

    fs::write(control.0.join("more.json"), r#"{"fault": "clock", "offset_ms": -200}"#).unwrap();
    assert!(control.apply().await.unwrap());
    assert_eq!(clock_offset_ms(), 300);

    control.remove("leap").unwrap();
    fs::write(control.0.join("typo.json"), r#"{"fault": "clock", "offset": 1}"#).unwrap();
    let error = control.apply().await.unwrap_err().to_string();
    assert!(error.contains("typo.json") && error.contains("`offset`"), "{error}");
    assert_eq!(clock_offset_ms(), 300);

    control.remove("typo").unwrap();
    assert!(control.apply().await.unwrap());
    assert_eq!(clock_offset_ms(), -200);
}

//! The machine that the generator runs on, without which a figure cannot be compared with another.

use std::fmt::{self, Display};

use serde::Serialize;

/// The features, as Linux names them, that decide what hashing and signatures cost.
const FEATURES: [&str; 6] = ["avx2", "avx512f", "avx512ifma", "vaes", "asimd", "sha3"];

#[derive(Clone, Debug, Default, Serialize)]
pub struct Machine {
    pub cpu: String,
    /// Those that this process may use.
    pub cores: usize,
    pub features: Vec<&'static str>,
}

impl Machine {
    pub fn this() -> Self {
        let info = std::fs::read_to_string("/proc/cpuinfo").unwrap_or_default();
        let flags = field(&info, "flags").or(field(&info, "Features")).unwrap_or_default();
        let has = |feature: &&str| flags.split(' ').any(|flag| flag == *feature);
        Self {
            cpu: field(&info, "model name").unwrap_or(std::env::consts::ARCH).into(),
            cores: std::thread::available_parallelism().map_or(0, usize::from),
            features: FEATURES.into_iter().filter(has).collect(),
        }
    }
}

impl Display for Machine {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} cores of {} ({})", self.cores, self.cpu, self.features.join(" "))
    }
}

/// The proportional set size of a process here. It divides each shared page, such as the program's,
/// among those that use it, so unlike the resident size it can be summed. It may block.
pub fn pss_mib(pid: u32) -> Option<f64> {
    let memory = std::fs::read_to_string(format!("/proc/{pid}/smaps_rollup")).ok()?;
    Some(field(&memory, "Pss")?.strip_suffix(" kB")?.parse::<f64>().ok()? / 1024.0)
}

fn field<'a>(text: &'a str, name: &str) -> Option<&'a str> {
    let mut fields = text.lines().filter_map(|line| line.split_once(':'));
    fields.find(|(key, _)| key.trim() == name).map(|(_, value)| value.trim())
}

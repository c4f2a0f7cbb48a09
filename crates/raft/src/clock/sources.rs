//! Reads the deployment's time sources: the `Date` header of servers that the operator trusts.
//!
//! A source never sets the time. It only confirms what the replicas' wall clocks show, so by itself
//! a wrong one can delay a start and do no more.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use futures::future::join_all;
use kestrel_net::{Net, blocking, topology::TimeSources, unix_ms};
use kestrel_node::Health;
use reqwest::{Certificate, Client, header, redirect::Policy};
use tokio::time::{Instant, sleep};

use super::{ASK_INTERVAL, ASK_LIMIT, Clock, rule::Outside, uptime_ms};

/// A replica that has the time still asks this often, so that a broken source is found before a
/// power cut needs it.
const CHECK_INTERVAL: Duration = Duration::from_secs(60);

type Error = Box<dyn std::error::Error + Send + Sync>;

pub async fn follow(clock: &Clock, net: &Net, health: &Health) {
    loop {
        let (settings, offset_ms) = (net.topology().time.clone(), clock.state.lock().offset_ms());
        let answers = match &settings {
            Some(settings) => read_all(settings).await,
            None => Vec::new(),
        };
        let mut readings = Vec::from_iter(answers.iter().filter_map(|(_, it)| it.clone().ok()));
        // The injector simulates a machine's reboots and its wall clock, so the host's is outside it.
        if settings.is_none() && net.injector().is_some() {
            let asked_ms = uptime_ms();
            readings.push(Outside::new([millis(SystemTime::now()); 2], [asked_ms, uptime_ms()]));
        }
        clock.state.lock().hear_sources(readings);

        let own_ms = offset_ms.unwrap_or_else(|| unix_ms() as i64 - uptime_ms() as i64);
        let problem = answers.iter().find_map(|(url, answer)| {
            Some(format!("{}'s time source {url} {}", net.name(), fault(answer, own_ms)?))
        });
        metrics::gauge!("kestrel_raft_time_source_failing").set(u8::from(problem.is_some()));
        health.set("timeSourceProblem", problem);

        let due = Instant::now() + if offset_ms.is_some() { CHECK_INTERVAL } else { ASK_INTERVAL };
        while Instant::now() < due && net.topology().time == settings {
            sleep(ASK_INTERVAL).await;
        }
    }
}

/// Why a source would not confirm this replica's time, which has this offset.
fn fault(answer: &Result<Outside, String>, offset_ms: i64) -> Option<String> {
    match answer {
        Err(cause) => Some(format!("cannot be read: {cause}")),
        Ok(source) if source.confirms(offset_ms) => None,
        Ok(source) => {
            Some(format!("differs from its time by {:+} s", -source.lead_of(offset_ms) / 1000))
        }
    }
}

/// Each source's URL, with its reading or the root cause of its failure.
async fn read_all(settings: &TimeSources) -> Vec<(String, Result<Outside, String>)> {
    let ask = async |url: String| {
        let answer = read(&url, settings.ca.clone()).await.map_err(|error| {
            let mut cause: &dyn std::error::Error = &*error;
            while let Some(deeper) = cause.source() {
                cause = deeper;
            }
            cause.to_string()
        });
        (url, answer)
    };
    join_all(settings.sources.iter().map(|url| ask(url.clone()))).await
}

/// Any status will do, so an object store's refusal of a request with no key gives the time too.
async fn read(url: &str, ca: String) -> Result<Outside, Error> {
    let client = blocking(move || client(&ca)).await?;
    let asked_ms = uptime_ms();
    let reply = client.head(url).header(header::CACHE_CONTROL, "no-cache").send().await?;
    let date = reply.headers().get(header::DATE).ok_or("its reply has no Date header")?;
    let shown_ms = millis(httpdate::parse_http_date(date.to_str()?)?);
    Ok(Outside::new([shown_ms, shown_ms + 999], [asked_ms, uptime_ms()]))
}

fn client(ca: &str) -> reqwest::Result<Client> {
    let client = Client::builder().no_proxy().redirect(Policy::none()).timeout(ASK_LIMIT);
    let authorities = Certificate::from_pem_bundle(ca.as_bytes())?;
    authorities.into_iter().fold(client, |client, it| client.add_root_certificate(it)).build()
}

fn millis(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

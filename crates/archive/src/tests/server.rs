//! An S3 server on loopback, with the faults that a real one has.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
};

use axum::{
    extract::{Path, Query, State},
    http::{HeaderMap, Method, StatusCode},
    response::{IntoResponse, Response},
    routing::{any, get},
};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::{net::TcpListener, sync::oneshot};

use crate::Archive;

const PAGE: usize = 2;

pub(super) enum Fault {
    Refuse(u16, &'static str),
    /// A put takes effect, and a gateway then answers 502.
    LoseReply,
    IgnoreCondition,
    /// As `IgnoreCondition`, once the sender is dropped.
    IgnoreConditionAfter(oneshot::Receiver<()>),
    /// Status 400 with the last text, unless the header of the first name contains the second.
    Demand(&'static str, &'static str, &'static str),
    RefuseCondition(u16),
    Hang,
    /// Status 200, with this body.
    Answer(&'static str),
}

/// It is given the method, or `LIST`, and the key, or the token of a listing's page.
type Faults = Box<dyn FnMut(&str, &str) -> Option<Fault> + Send>;

pub(super) struct Server {
    pub objects: Mutex<BTreeMap<String, Bytes>>,
    faults: Mutex<Faults>,
    pub endpoint: String,
    /// Those of the one upload, by number.
    parts: Mutex<BTreeMap<u32, Bytes>>,
}

impl Server {
    pub async fn start() -> Arc<Self> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let server = Arc::new(Self {
            objects: Mutex::default(),
            parts: Mutex::default(),
            faults: Mutex::new(Box::new(|_, _| None)),
            endpoint: format!("http://{}", listener.local_addr().unwrap()),
        });
        let routes = axum::Router::new().route("/bucket", get(list));
        let routes = routes.route("/bucket/{*key}", any(object)).with_state(server.clone());
        tokio::spawn(axum::serve(listener, routes).into_future());
        server
    }

    pub fn archive(&self, url: &str, prefix: &str) -> Archive {
        Archive::open_with(&url.parse().unwrap(), prefix, |_| super::access(self.endpoint.clone()))
            .unwrap()
    }

    pub fn insert(&self, key: &str) {
        self.objects.lock().insert(key.into(), "history".into());
    }

    pub fn set_faults(&self, faults: impl FnMut(&str, &str) -> Option<Fault> + Send + 'static) {
        *self.faults.lock() = Box::new(faults);
    }

    async fn fault(&self, method: &str, key: &str) -> Result<Option<Fault>, Response> {
        let fault = self.faults.lock()(method, key);
        match fault {
            Some(Fault::Refuse(status, code)) => Err(refusal(status, code)),
            Some(Fault::Answer(body)) => Err(body.into_response()),
            Some(Fault::Hang) => std::future::pending().await,
            fault => Ok(fault),
        }
    }
}

fn refusal(status: u16, code: &str) -> Response {
    (StatusCode::from_u16(status).unwrap(), format!("<Error><Code>{code}</Code></Error>"))
        .into_response()
}

/// Each page is in reverse order, which the library's contract allows.
async fn list(
    State(server): State<Arc<Server>>,
    Query(query): Query<HashMap<String, String>>,
) -> Result<String, Response> {
    let after = query.get("continuation-token").or(query.get("start-after"));
    server.fault("LIST", after.map_or("", String::as_str)).await?;
    let objects = server.objects.lock();
    let rest = objects.iter().filter(|(key, _)| key.starts_with(&query["prefix"]));
    let rest = Vec::from_iter(rest.filter(|(key, _)| Some(*key) > after));
    let rows = rest.iter().take(PAGE).rev().map(|(key, bytes)| {
        let (size, time) = (bytes.len(), "<LastModified>2027-01-01T00:00:00Z</LastModified>");
        format!("<Contents><Key>{key}</Key><Size>{size}</Size>{time}</Contents>")
    });
    let next = (rest.len() > PAGE)
        .then(|| format!("<NextContinuationToken>{}</NextContinuationToken>", rest[PAGE - 1].0));
    Ok(format!("<ListBucketResult>{}</ListBucketResult>", String::from_iter(rows.chain(next))))
}

async fn object(
    State(server): State<Arc<Server>>,
    Path(key): Path<String>,
    Query(query): Query<HashMap<String, String>>,
    method: Method,
    headers: HeaderMap,
    body: Bytes,
) -> Result<Response, Response> {
    let mut fault = server.fault(method.as_str(), &key).await?;
    match &mut fault {
        Some(Fault::IgnoreConditionAfter(release)) => _ = release.await,
        Some(Fault::Demand(name, part, code)) => {
            let found = headers.get(*name).filter(|it| it.to_str().unwrap().contains(*part));
            found.ok_or_else(|| refusal(400, code))?;
        }
        _ => {}
    }
    let (mut objects, etag) = (server.objects.lock(), [("etag", "\"1\"")]);
    if let Some(number) = query.get("partNumber") {
        server.parts.lock().insert(number.parse().unwrap(), body);
        return Ok(etag.into_response());
    }
    if method == Method::POST {
        let parts = std::mem::take(&mut *server.parts.lock()).into_values();
        objects.extend(query.contains_key("uploadId").then(|| (key, parts.flatten().collect())));
        return Ok("<Result><UploadId>1</UploadId><ETag>1</ETag></Result>".into_response());
    }
    if method != Method::PUT {
        let found = objects.get(&key).ok_or_else(|| refusal(404, "NoSuchKey"))?;
        let all = format!("0-{}", found.len().saturating_sub(1));
        if headers.get("range").is_some_and(|range| *range == format!("bytes={all}")) {
            let range = [("content-range", format!("bytes {all}/{}", found.len()))];
            return Ok((StatusCode::PARTIAL_CONTENT, etag, range, found.clone()).into_response());
        }
        return Ok((etag, found.clone()).into_response());
    }
    let is_conditional = headers.contains_key("if-none-match")
        && !matches!(fault, Some(Fault::IgnoreCondition | Fault::IgnoreConditionAfter(_)));
    if is_conditional && let Some(Fault::RefuseCondition(status)) = fault {
        return Err(refusal(status, "NotImplemented"));
    }
    if is_conditional && objects.contains_key(&key) {
        return Err(refusal(412, "PreconditionFailed"));
    }
    objects.insert(key, body);
    match fault {
        Some(Fault::LoseReply) => Err(refusal(502, "BadGateway")),
        _ => Ok(etag.into_response()),
    }
}

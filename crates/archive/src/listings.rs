//! Refuses a bucket's reply that only looks like a whole listing.
//!
//! `object_store` reads any XML that comes with status 200 as a listing, so a proxy's page or an
//! error document would be an empty folder. It also ignores `IsTruncated`, so a server that knows only
//! the first version of listings would seem to have 1,000 objects.

use async_trait::async_trait;
use object_store::{
    ClientOptions,
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse,
        HttpService, ReqwestConnector,
    },
};

use crate::Error;

#[derive(Debug)]
pub(crate) struct CheckListings;

impl HttpConnector for CheckListings {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Checking(ReqwestConnector::default().connect(options)?)))
    }
}

#[derive(Debug)]
struct Checking(HttpClient);

#[async_trait]
impl HttpService for Checking {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let query = request.uri().query().unwrap_or_default();
        let is_listing = query.split('&').any(|pair| pair == "list-type=2");
        let response = self.0.execute(request).await?;
        if !is_listing || !response.status().is_success() {
            return Ok(response);
        }
        let (head, body) = response.into_parts();
        let body = body.bytes().await?;
        match fault(&String::from_utf8_lossy(&body)) {
            Some(fault) => Err(HttpError::new(HttpErrorKind::Decode, Error::Setup(fault.into()))),
            None => Ok(HttpResponse::from_parts(head, body.into())),
        }
    }
}

/// XML escapes `<` in a key, so no name can imitate these tags.
fn fault(body: &str) -> Option<&'static str> {
    let token = body.split_once("<NextContinuationToken>").filter(|(_, it)| !it.starts_with('<'));
    if !body.contains("<ListBucketResult") {
        Some("the reply is no listing")
    } else if body.contains("<IsTruncated>true") && token.is_none() {
        Some("the listing is cut short, and has no token for the rest")
    } else {
        None
    }
}

//! The table of an API's methods.

use std::sync::Arc;

use alloy_primitives::map::HashMap;
use futures::{FutureExt, TryFutureExt, future::BoxFuture};
use jsonrpsee::types::{
    ErrorObjectOwned,
    error::{INTERNAL_ERROR_CODE, INVALID_PARAMS_CODE},
};
use serde_json::value::RawValue;

use super::{
    Encoded, Patience, Sink, Viewers,
    wire::{Call, LIMIT_EXCEEDED},
};
use crate::{Budget, Request};

/// EIP-1474's code for a resource that is unavailable.
const UNAVAILABLE: i32 = -32002;

pub type Json = Box<RawValue>;
pub type Answer<T = Json> = Result<T, ErrorObjectOwned>;
pub type Params = jsonrpsee::types::Params<'static>;
/// A subscription that has been accepted. It runs once its client has been told its ID, and an
/// error ends it with that reason.
pub type Push = Box<dyn FnOnce(Sink) -> BoxFuture<'static, Result<(), String>> + Send>;

/// Whether the call at this index of a group is of its [guest](Methods::add_grouped_with).
type IsGuest<'a> = &'a dyn Fn(usize) -> bool;
type Handler<T> = Box<dyn Fn(Request, Params) -> BoxFuture<'static, T> + Send + Sync>;
type GroupHandler = Box<
    dyn Fn(
            Request,
            &[jsonrpsee::types::Params],
            IsGuest,
        ) -> BoxFuture<'static, Vec<Answer<Encoded>>>
        + Send
        + Sync,
>;
type OtherHandler =
    Box<dyn Fn(Request, &str, Params) -> BoxFuture<'static, Answer<Encoded>> + Send + Sync>;
/// It gets each call's method and answer.
type ShouldRepeat = fn(&[(&str, &Answer<Encoded>)]) -> bool;
type Amends = Box<dyn Fn(&Params) -> Option<ErrorObjectOwned> + Send + Sync>;

#[derive(Clone, Copy)]
pub struct SubscriptionNames {
    pub subscribe: &'static str,
    pub notification: &'static str,
    pub unsubscribe: &'static str,
    /// Whether clients understand a last notification that carries `error`. If they don't, a
    /// subscription that cannot go on closes its socket, which they do understand.
    pub can_notify_error: bool,
}

pub fn push<F>(run: impl FnOnce(Sink) -> F + Send + 'static) -> Push
where
    F: Future<Output = Result<(), String>> + Send + 'static,
{
    Box::new(move |sink| run(sink).boxed())
}

#[derive(Default)]
pub struct Methods {
    by_name: HashMap<&'static str, Method>,
    others: Option<Method>,
    pub(super) budgets: Vec<Budget>,
    budget: Option<usize>,
    pub patience: Option<Patience>,
    pub viewers: Option<Arc<dyn Viewers>>,
    /// Asked about each request in which a call has failed. If so, its reply has HTTP status 429.
    pub should_repeat: Option<ShouldRepeat>,
}

pub(super) struct Method {
    pub kind: Kind,
    /// Which of the budgets its calls wait for.
    pub budget: Option<usize>,
    pub amends: Option<Amends>,
    pub guest: Option<&'static str>,
    omits_own_data: bool,
}

pub(super) enum Kind {
    Single(Handler<Answer<Encoded>>),
    Grouped(GroupHandler),
    Other(OtherHandler),
    Subscribe(SubscriptionNames, Handler<Result<Push, ErrorObjectOwned>>),
    Unsubscribe,
}

impl Methods {
    /// The methods added from now on take a unit of `budget` for each running call. A request's
    /// calls of one budget take their units together, since it is answered only when all of them are.
    /// Methods added before any budget must bound themselves.
    pub fn budget(&mut self, budget: Budget) {
        self.budget = Some(self.budgets.len());
        self.budgets.push(budget);
    }

    pub fn add<R: Into<Encoded> + 'static, F: Future<Output = Answer<R>> + Send + 'static>(
        &mut self,
        name: &'static str,
        method: impl Fn(Request, Params) -> F + Send + Sync + 'static,
    ) {
        self.insert(
            name,
            Kind::Single(Box::new(move |request, params| {
                method(request, params).map_ok(R::into).boxed()
            })),
        );
    }

    /// Adds a method that gets all its calls in a request at once, and answers them in order.
    pub fn add_grouped<
        R: Into<Encoded> + 'static,
        F: Future<Output = Vec<Answer<R>>> + Send + 'static,
    >(
        &mut self,
        name: &'static str,
        method: impl Fn(Request, &[jsonrpsee::types::Params]) -> F + Send + Sync + 'static,
    ) {
        self.add_grouped_with(name, None, move |request, calls, _| method(request, calls));
    }

    /// The same. In a request that has both, it also gets the calls of `guest`, a grouped method of the
    /// same budget, so that the two keep one order.
    pub fn add_grouped_with<
        R: Into<Encoded> + 'static,
        F: Future<Output = Vec<Answer<R>>> + Send + 'static,
    >(
        &mut self,
        name: &'static str,
        guest: Option<&'static str>,
        method: impl Fn(Request, &[jsonrpsee::types::Params], IsGuest) -> F + Send + Sync + 'static,
    ) {
        let encoded = |all: Vec<Answer<R>>| all.into_iter().map(|it| it.map(R::into)).collect();
        let handler: GroupHandler = Box::new(move |request, calls, is_guest| {
            method(request, calls, is_guest).map(encoded).boxed()
        });
        self.insert(name, Kind::Grouped(handler));
        self.by_name.get_mut(name).expect("it was added").guest = guest;
    }

    /// Gives `answer` every call of a method that has not been added, with that method's name.
    pub fn add_others<F: Future<Output = Answer<Encoded>> + Send + 'static>(
        &mut self,
        answer: impl Fn(Request, &str, Params) -> F + Send + Sync + 'static,
    ) {
        let kind = Kind::Other(Box::new(move |request, name, params| {
            answer(request, name, params).boxed()
        }));
        self.others = Some(self.method(kind));
    }

    pub fn add_subscription<F>(
        &mut self,
        names: SubscriptionNames,
        open: impl Fn(Request, Params) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = Result<Push, ErrorObjectOwned>> + Send + 'static,
    {
        let open = Box::new(move |request, params| open(request, params).boxed());
        self.insert(names.subscribe, Kind::Subscribe(names, open));
        self.insert(names.unsubscribe, Kind::Unsubscribe);
    }

    /// For a method whose reply cannot be had again: what to do if a limit withholds one.
    pub fn if_withheld(&mut self, name: &str, amends: impl Fn(&Params) + Send + Sync + 'static) {
        self.answer_if_withheld(name, move |params| {
            amends(params);
            None
        });
    }

    /// The same, for a method whose clients would take the limit's error to mean that nothing
    /// happened. `amends` may give another.
    pub fn answer_if_withheld(
        &mut self,
        name: &str,
        amends: impl Fn(&Params) -> Option<ErrorObjectOwned> + Send + Sync + 'static,
    ) {
        self.by_name.get_mut(name).expect("it was added").amends = Some(Box::new(amends));
    }

    /// For a method whose clients take any error with `data` for the call's own outcome. The server's own
    /// errors then have none.
    pub fn omit_own_data(&mut self, name: &str) {
        self.by_name.get_mut(name).expect("it was added").omits_own_data = true;
    }

    pub(super) fn of(&self, call: &Call) -> Option<&Method> {
        self.by_name.get(call.method.as_deref()?).or(self.others.as_ref())
    }

    pub(super) fn reword(&self, call: &Call, answer: Answer<Encoded>) -> Answer<Encoded> {
        let omits = |name: &str| self.by_name.get(name).is_some_and(|it| it.omits_own_data);
        answer.map_err(|error| match error.code() {
            code @ (LIMIT_EXCEEDED | INVALID_PARAMS_CODE | INTERNAL_ERROR_CODE | UNAVAILABLE)
                if call.method.as_deref().is_some_and(omits) =>
            {
                ErrorObjectOwned::owned(code, error.message(), None::<()>)
            }
            _ => error,
        })
    }

    pub(super) fn should_repeat(&self, calls: &[Call], answers: &[Answer<Encoded>]) -> bool {
        let methods = calls.iter().map(|call| call.method.as_deref().unwrap_or_default());
        let ask = self.should_repeat.filter(|_| answers.iter().any(Result::is_err));
        ask.is_some_and(|ask| ask(&Vec::from_iter(methods.zip(answers))))
    }

    fn method(&self, kind: Kind) -> Method {
        Method { kind, budget: self.budget, amends: None, guest: None, omits_own_data: false }
    }

    fn insert(&mut self, name: &'static str, kind: Kind) {
        let earlier = self.by_name.insert(name, self.method(kind));
        assert!(earlier.is_none(), "{name} is added twice");
    }
}

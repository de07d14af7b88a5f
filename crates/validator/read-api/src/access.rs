//! Who may read what: the routes without a credential, and the few that a removed member keeps.

use axum::extract::Request;
use axum::middleware::Next;
use axum::response::Response;
use silverbrook_api::{ErrorCode, Problem, paths};
use silverbrook_http_server::{CallClass, CallerId};
use silverbrook_types::MemberIndex;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityRequirement, SecurityScheme};

use crate::ApiError;

/// A request extension for a caller that reads only its own accounts, feed and requests.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct RemovedMember(pub MemberIndex);

#[derive(Clone, Copy, Default)]
pub(crate) struct Caller {
    pub id: Option<CallerId>,
    pub removed_member: Option<RemovedMember>,
}

tokio::task_local! {
    static CALLER: Caller;
}

/// Returns the class of a call without a credential. None of these routes shows an account.
pub fn classify_public_path(path: &str) -> Option<CallClass> {
    match path {
        paths::HEALTH | paths::READY | paths::METRICS | paths::STATUS => {
            Some(CallClass::Monitoring)
        }
        // `revoke-key` needs these, and a member whose key is stolen may have no token.
        paths::EPOCHS | paths::CHANGES => Some(CallClass::Reserved),
        paths::ACTIVITY
        | paths::AUDIT_BUNDLE
        | paths::HEADERS
        | paths::EVIDENCE_PATH
        | paths::MEMBERS
        | paths::GENESIS
        | paths::TLS_CERTIFICATE
        | paths::OPENAPI => Some(CallClass::Anonymous),
        _ => None,
    }
}

/// Marks the operations that need a token.
pub fn describe_access(document: &mut utoipa::openapi::OpenApi) {
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", scheme);
    document.security = Some(vec![SecurityRequirement::new("token", [""; 0])]);
    for (path, item) in &mut document.paths.paths {
        if let (Some(_), Some(operation)) =
            (classify_public_path(path), item.get.as_mut().or(item.post.as_mut()))
        {
            operation.security = Some(Vec::new());
        }
    }
}

/// Middleware that names the caller for each limit and check that its handler uses.
pub async fn run_as_caller(request: Request, next: Next) -> Response {
    let extensions = request.extensions();
    let caller =
        Caller { id: extensions.get().copied(), removed_member: extensions.get().copied() };
    caller.run_future(next.run(request)).await
}

impl Caller {
    pub fn get_current() -> Self {
        CALLER.try_with(|&caller| caller).unwrap_or_default()
    }

    /// For work that a response's body does after its handler has returned.
    pub fn run_future<F: Future>(self, future: F) -> impl Future<Output = F::Output> {
        CALLER.scope(self, future)
    }

    /// Fails unless the caller may read the accounts and grants of `owner`.
    pub fn check_owner(self, owner: Option<MemberIndex>) -> Result<(), ApiError> {
        match self.removed_member {
            Some(removed) if Some(removed.0) != owner => Err(ApiError(removed.create_refusal())),
            _ => Ok(()),
        }
    }
}

impl RemovedMember {
    /// A route that is not listed here is refused. The routes of one account and of grants check the owner.
    pub fn check_path(self, path: &str) -> Result<(), Problem> {
        let is_admitted = match path.split('/').collect::<Vec<_>>()[..] {
            ["", "v1", "members", member, _, ..] => member.parse() == Ok(self.0.0),
            ["", "v1", "accounts", _] | ["", "v1", "accounts", _, "proof" | "statement"] => true,
            _ => [
                paths::REQUESTS,
                paths::CERTIFICATE,
                paths::FINALIZED,
                paths::HEIGHTS,
                paths::GRANT_PROOF,
            ]
            .contains(&path),
        };
        is_admitted.then_some(()).ok_or_else(|| self.create_refusal())
    }

    fn create_refusal(self) -> Problem {
        let detail = format!(
            "member {} was removed, so it reads only its own accounts, feed and requests; for more, ask \
             this validator's operator to add its key to [access.readers] in node.toml",
            self.0
        );
        Problem::new(ErrorCode::Unauthorized, detail)
    }
}

//! HTTP routes, authentication and the web console.

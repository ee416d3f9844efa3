import "./end-users/calls.js";
import "./end-users/rights.js";
import "./end-users/sign-in.js";
import "./end-users/example.js";
import "./end-users/differential.js";

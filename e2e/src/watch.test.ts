import "./watch/openapi.js";
import "./watch/search.js";
import "./watch/audit.js";
import "./watch/alerts.js";
import "./watch/console.js";
import "./watch/busiest.js";
import "./watch/large-fleet.js";
import "./watch/faults.js";

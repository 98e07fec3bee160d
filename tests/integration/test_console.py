"""The web console in headless Chromium."""

import json
import shutil

import pytest
from selenium import webdriver
from selenium.webdriver.common.by import By

from tests.harness.images import make_image, make_images, make_vector
from tests.harness.polling import wait_until

MAX_ID = 2**64 - 1


class Console(webdriver.Chrome):
    def get_text(self, selector):
        return self.execute_script(
            "return document.querySelector(arguments[0])?.innerText ?? ''", selector
        )

    def wait_for_text(self, selector, text):
        wait_until(lambda: text in self.get_text(selector), f"{text!r} in {selector}")

    def submit_form(self, selector, **fields):
        for name, value in fields.items():
            field = self.find_element(By.CSS_SELECTOR, f"{selector} [name={name}]")
            field.clear()
            field.send_keys(str(value))
        self.find_element(By.CSS_SELECTOR, f"{selector} button").click()


@pytest.fixture(scope="module")
def watermark(module_cluster):
    gateway = module_cluster.gateway
    gateway.change_visibility([1], mode="public")
    position = gateway.upload_images(make_images(range(200)))
    gateway.run_handoff(position)
    gateway.upload_images([make_image(MAX_ID)])
    gateway.wait_for_builds()
    assert gateway.count_images() == (1, 200)
    return position


@pytest.fixture
def console(module_cluster, watermark):
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for flag in (
        "headless",
        "no-sandbox",
        "disable-dev-shm-usage",
        "disable-background-networking",
    ):
        options.add_argument(f"--{flag}")
    with Console(options, webdriver.ChromeService(shutil.which("chromedriver"))) as browser:
        browser.get(module_cluster.gateway.url)
        browser.submit_form("#sign-in", key=module_cluster.gateway.key)
        browser.wait_for_text("#health", "healthy")
        yield browser


def test_shows_tiers_and_nodes_without_browser_errors(console, watermark):
    console.wait_for_text("#watermark", f"position {watermark:,} of")
    console.wait_for_text(".tier.cold", "200 images")
    console.wait_for_text("#recall", "cold 1.000")
    console.wait_for_text("#recall", "best match missing in 0.0% of")
    console.wait_for_text("#node-count", "12 of 12 ready")
    assert console.get_log("browser") == []


def test_wrong_key_returns_to_sign_in(console):
    console.find_element(By.ID, "sign-out").click()
    console.submit_form("#sign-in", key="wrong")
    console.wait_for_text("#connection-error", "unauthenticated")
    assert not console.find_element(By.TAG_NAME, "main").is_displayed()


def test_search_by_id_keeps_all_64_bits(console):
    console.submit_form("#search", query=MAX_ID)
    console.wait_for_text("#hits tbody tr", str(MAX_ID))
    assert "cold covered" in console.get_text("#coverage")


def test_search_by_vector_shows_the_nearest_image_first(console):
    console.submit_form("#search", query=make_vector(123))
    console.wait_for_text("#hits tbody td:nth-child(2)", "123")


def test_auto_tiers_send_the_match_score(console):
    console.find_element(By.CSS_SELECTOR, "#search [name=tiers]").send_keys("auto")
    console.submit_form("#search", query=MAX_ID)
    console.wait_for_text("#search-error", "tiers=auto requires match_score")
    console.submit_form("#search", match_score=0.5)
    console.wait_for_text("#search-statistics", "complete")


def test_category_filter_and_merchant_cap(console):
    console.submit_form("#search", query=MAX_ID, category_ids="0, 7", max_per_merchant=3)
    console.wait_for_text("#search-statistics", "complete")
    assert len(console.find_elements(By.CSS_SELECTOR, "#hits tbody tr")) == 3
    console.submit_form("#search", category_ids="7")
    console.wait_for_text("#hits", "No visible image matches.")


def test_product_images_are_listed_and_replaced(console):
    def replace_images(image_id, **fields):
        images = [{"image_id": image_id, "vector": make_vector(5)}]
        body = json.dumps({"merchant_id": 1, "images": images} | fields)
        console.submit_form("#product", body=body)
        console.wait_for_text("#product-summary", "1 image")
        console.find_element(By.ID, "replace-images").click()
        console.switch_to.alert.accept()

    console.submit_form("#product", product_id=5)
    console.wait_for_text("#product-images tbody", "cold")
    replace_images(MAX_ID - 1)
    console.wait_for_text("#product-error", "image_id: write an ID of this size as a string")
    replace_images(str(MAX_ID - 1))
    console.wait_for_text("#product-images tbody", str(MAX_ID - 1))
    assert console.get_text("#product-summary") == "1 image"
    replace_images(5, version=2**53 + 1)
    console.wait_for_text("#product-error", "version: write a version of this size as a string")
    replace_images(str(MAX_ID - 2), version=2)
    console.wait_for_text("#product-images tbody", str(MAX_ID - 2))
    replace_images(5, version=1)
    console.wait_for_text("#product-error", "Nothing was replaced")


def test_retry_of_a_saved_replacement_applies_once(console, module_cluster):
    def replace_images():
        console.find_element(By.ID, "replace-images").click()
        console.switch_to.alert.accept()

    images = [{"image_id": 900, "vector": make_vector(900)}]
    console.submit_form(
        "#product", product_id=900, body=json.dumps({"merchant_id": 1, "images": images})
    )
    console.wait_for_text("#product-images", "no images")
    console.execute_script("""
        const sendRequest = window.fetch;
        window.fetch = async (path, options) => {
          const response = await sendRequest(path, options);
          if (options.method !== "PUT") return response;
          window.fetch = sendRequest;
          throw new Error("the reply was lost");
        };
    """)
    replace_images()
    console.wait_for_text("#product-error", "the reply was lost")
    module_cluster.gateway.delete_images([900])
    replace_images()
    assert wait_until(lambda: console.get_text("#product-summary"), "the reply") == "0 images"
    replace_images()
    console.wait_for_text("#product-images tbody", "900")
    module_cluster.gateway.delete_images([900])


def test_failed_list_does_not_hide_the_outcome_of_a_replacement(console):
    body = json.dumps({"merchant_id": 1, "images": [], "version": 1})
    console.execute_script("""
        const sendRequest = window.fetch;
        window.fetch = async (path, options) => {
          if (path.includes("/images?")) throw new Error("the list is unavailable");
          return sendRequest(path, options);
        };
    """)
    console.submit_form("#product", product_id=901, body=body)
    console.wait_for_text("#product-error", "the list is unavailable")
    for expected_text in ("The replacement is saved", "Nothing was replaced"):
        console.find_element(By.ID, "replace-images").click()
        console.switch_to.alert.accept()
        console.wait_for_text("#product-error", expected_text)
        assert "the list is unavailable" in console.get_text("#product-error")


def test_write_after_another_failed_write_is_no_retry(console):
    keys = console.execute_async_script("""
        const keys = [];
        window.fetch = async (path, options) => {
          if (options.method === "PUT") keys.push(options.headers["Idempotency-Key"]);
          throw new Error("the reply was lost");
        };
        const { sendWrite } = await import("./console/api.js");
        for (const id of [1, 1, 2, 1]) await sendWrite("path", { id }, "PUT").catch(() => {});
        arguments[0](keys);
    """)
    assert keys[0] == keys[1]
    assert len(set(keys)) == 3


def test_late_reply_does_not_replace_a_newer_product(console):
    console.execute_script("""
        const sendRequest = window.fetch;
        const released = new Promise((resolve) => (window.releaseReply = resolve));
        window.fetch = (path, options) => {
          if (!path.startsWith("v1/products/6/")) return sendRequest(path, options);
          window.fetch = sendRequest;
          return { ok: true, json: () => released };
        };
    """)
    console.submit_form("#product", product_id=6)
    console.submit_form("#product", product_id=7)
    console.wait_for_text("#product-summary", "1 image")
    console.execute_async_script("window.releaseReply({images: []}); setTimeout(arguments[0]);")
    assert console.get_text("#product-summary") == "1 image"


def test_attributes_are_declared_changed_and_filtered_by(console):

    def submit_in_selected_form(form, options, **fields):
        for name, option in options.items():
            console.find_element(By.CSS_SELECTOR, f"{form} [name={name}]").send_keys(option)
        console.submit_form(form, **fields)

    def search_until(selector, text, **fields):
        def search_once():
            console.submit_form("#search", query=MAX_ID, **fields)
            wait_until(lambda: console.get_text("#hits"), "an answer")
            return text in console.get_text(selector)

        wait_until(search_once, f"{text!r} in {selector}")

    markup = "<i>a</i>"
    console.wait_for_text("#declarations", "No attribute is declared.")
    for name, options in [
        ("colors", {"type": "tags"}),
        ("rating", {"type": "integer", "target": "merchant"}),
    ]:
        submit_in_selected_form("#declaration", options, name=name)
        console.switch_to.alert.accept()
        console.wait_for_text("#attribute-outcome", f"{name} is declared")
    assert "merchant.rating" in console.get_text("#declarations")

    console.submit_form("#attribute-change", id=17, set='{"colors": 5}')
    console.wait_for_text("#attribute-error", "set.colors: expected an array of strings, got 5")
    console.submit_form("#attribute-change", set=json.dumps({"colors": [markup]}))
    console.wait_for_text("#attribute-outcome", "product 17 is saved")
    submit_in_selected_form("#attribute-change", {"target": "merchant"}, id=1, set='{"rating": 4}')
    console.wait_for_text("#attribute-outcome", "merchant 1 is saved")

    conditions = json.dumps({"colors": {"any": [markup]}, "merchant.rating": {"gte": 4}})
    search_until("#hits", f'colors: ["{markup}"]', filter=conditions)
    assert len(console.find_elements(By.CSS_SELECTOR, "#hits tbody tr")) == 1
    assert "cold-" in console.get_text("#profile")
    search_until("#hits", "No visible image", exclude_merchant_ids="2, 1")
    console.submit_form("#attribute-change", set="", unset="rating")
    search_until("#hits", "No visible image", exclude_merchant_ids="")
    console.submit_form("#search", filter="{")
    console.wait_for_text("#search-error", "Filter: invalid JSON")


def test_invalid_search_shows_the_error(console):
    console.submit_form("#search", query="1, 2, 3")
    console.wait_for_text("#search-error", "vector: expected 64 numbers, got 3")


def test_latency_chart_follows_traffic(console, module_cluster):
    def search_and_find_chart():
        module_cluster.gateway.search_vector(make_vector(1))
        return console.find_elements(By.CSS_SELECTOR, "#latency-chart polyline")

    assert len(wait_until(search_and_find_chart, "latency chart")) == 2


def test_markup_in_names_and_build_errors_stays_text(console, module_cluster):
    markup = "<i>text</i>"
    status = module_cluster.gateway.get_status()
    status["nodes"][0]["name"] = markup
    status["builds"] = [
        {
            "kind": "handoff",
            "started_at": "2027-01-08T19:00:00.000Z",
            "tasks": 4,
            "finished_tasks": 1,
            "last_error": markup,
        }
    ]
    text = console.execute_script(
        """return import("/console/cluster.js").then((cluster) => {
             cluster.renderCluster(arguments[0]);
             return document.body.innerText;
           })""",
        status,
    )
    assert text.count(markup) == 2
    assert "1/4 tasks" in text


def test_paused_cold_tier_shows_as_degraded_and_missing(console, module_cluster):
    module_cluster.pause_nodes("cold-0", "cold-1")
    console.wait_for_text("#health", "degraded")
    console.submit_form("#search", query=MAX_ID)
    console.wait_for_text("#coverage", "cold missing")
    assert "partial" in console.get_text("#search-statistics")
    module_cluster.resume_nodes("cold-0", "cold-1")


def test_console_lists_problems_and_explains_a_log_outage(console, module_cluster):
    module_cluster.pause_nodes("builder-0")
    console.wait_for_text("#problems", "no builder node is ready")
    assert console.get_text("#health") == "degraded"
    module_cluster.pause_nodes("log-0", "log-1")
    console.wait_for_text("#problems", "log node log-1 is unreachable")
    module_cluster.resume_nodes("builder-0", "log-0", "log-1")
    console.wait_for_text("#health", "healthy")
    assert console.get_text("#problems") == ""

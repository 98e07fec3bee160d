"""Checks of one search answer.

Removal and visibility are judged by the client's clock, without trusting the answer. The answer
must also equal the model at the position that it states, in every range that it calls covered.
"""

from collections import Counter

from tests.checker.attribute_model import satisfies_filter
from tests.checker.coverage import Coverage
from tests.checker.history import Exchange
from tests.checker.model import Image, MerchantState, MerchantTimeline, get_owner_id
from tests.checker.report import Report, Violation
from tests.checker.upload_times import UploadTimes
from tests.checker.write_log import REMOVAL_BOUND_S, WriteLog
from tests.harness.images import compute_cosine, get_hit_ids
from tests.harness.transport import Json

# Allows for 8-bit quantization. Unrelated vectors differ by 0.18 (one standard deviation).
SCORE_TOLERANCE = 0.02


class SearchCheck:
    def __init__(
        self,
        exchange: Exchange,
        answer: Json,
        log: WriteLog,
        upload_times: UploadTimes,
        report: Report,
    ) -> None:
        self.exchange = exchange
        self.request = exchange.parse_request()
        self.buyer: Json = self.request["buyer"]
        self.is_grouped = self.request.get("group_by", "product") == "product"
        self.hits: list[Json] = answer["hits"]
        self.hit_ids = get_hit_ids(answer)
        self.hit_product_ids = {int(hit["product_id"]) for hit in self.hits}
        self.limit: int = self.request.get("limit", 10)
        self.merchant_cap: int = self.request.get("max_per_merchant") or self.limit
        self.merchant_hit_counts = Counter(int(hit["merchant_id"]) for hit in self.hits)
        self.coverage = Coverage(answer)
        self.log = log
        self.upload_times = upload_times
        self.report = report

    def check_answer(self, query_image_id: int | None) -> None:
        """`query_image_id` is the image that has or had the query vector, if there is one."""
        self._check_hit_list()
        for hit in self.hits:
            if timeline := self._check_visibility(int(hit["image_id"])):
                self._check_hit(hit, timeline.get_state(self.coverage.as_of_position))
        if "image_id" in self.request:  # A separate read resolves it, at its own position.
            timeline = self._check_visibility(self.request["image_id"])
            if timeline and self.request.get("exclude_source_product"):
                self._check_source_product(timeline)
        if "merchant_ids" in self.request and len(self.hits) < self.limit:
            for merchant_id in self.request["merchant_ids"]:
                if self.merchant_hit_counts[merchant_id] < self.merchant_cap:
                    self._check_completeness(merchant_id)
        elif query_image_id is not None:
            image = self._get_expected_images(get_owner_id(query_image_id)).get(query_image_id)
            if image and image.vector == self.request["vector"]:
                self.report.counts["own_vector_searches"] += 1
                self.report.counts["own_vector_misses"] += query_image_id not in self.hit_ids

    def _add_violation(self, kind: Violation, message: str) -> None:
        self.report.add_violation(kind, self.exchange, f"{message}; {self.coverage}")

    def _check_hit_list(self) -> None:
        if len(set(self.hit_ids)) < len(self.hits):
            self._add_violation(Violation.BOTH_TIERS_OR_NEITHER, f"duplicate in {self.hit_ids}")
        elif self.is_grouped and len(self.hit_product_ids) < len(self.hits):
            self._add_violation(Violation.WRONG_ANSWER, f"duplicate product in {self.hit_ids}")
        scores = [hit["score"] for hit in self.hits]
        if scores != sorted(scores, reverse=True) or len(scores) > self.limit:
            self._add_violation(Violation.WRONG_ANSWER, f"unsorted or too many scores: {scores}")
        if max(self.merchant_hit_counts.values(), default=0) > self.merchant_cap:
            self._add_violation(
                Violation.WRONG_ANSWER, f"over {self.merchant_cap} hits of a merchant"
            )
        allowed_ids = self.request.get("merchant_ids")
        if allowed_ids and any(int(hit["merchant_id"]) not in allowed_ids for hit in self.hits):
            self._add_violation(Violation.WRONG_ANSWER, f"hit outside merchant_ids={allowed_ids}")

    def _check_visibility(self, image_id: int) -> MerchantTimeline | None:
        """Return the merchant's timeline if `image_id` was visible within the removal bound."""
        timeline = self.log.find_timeline(get_owner_id(image_id), self.exchange)
        if timeline is None:
            return None
        self.report.counts["checked_hits"] += 1
        allowed_states = self.log.get_allowed_states(timeline, self.exchange, REMOVAL_BOUND_S)
        if not any(state.is_listed(image_id) for state in allowed_states):
            self._add_violation(Violation.REMOVED_ITEM_SHOWN, f"image {image_id}")
        elif not any(state.is_visible(image_id, self.buyer) for state in allowed_states):
            self._add_violation(Violation.HIDDEN_ITEM_SHOWN, f"image {image_id} for {self.buyer}")
        else:
            return timeline
        return None

    def _check_source_product(self, timeline: MerchantTimeline) -> None:
        states = self.log.get_allowed_states(timeline, self.exchange, REMOVAL_BOUND_S)
        images = (state.images.get(self.request["image_id"]) for state in states)
        if {image.product_id for image in images if image} <= self.hit_product_ids:
            self._add_violation(Violation.WRONG_ANSWER, "a hit of the source product")

    def _check_hit(self, hit: Json, stated_state: MerchantState) -> None:
        if not stated_state.is_visible(int(hit["image_id"]), self.buyer):
            self._add_violation(Violation.WRONG_ANSWER, f"hit {hit} is not visible")
            return
        image = stated_state.images[int(hit["image_id"])]
        description = f"hit {hit} of position {image.position}"
        if hit["tier"] != self.coverage.get_tier(image.position):
            self._add_violation(Violation.BOTH_TIERS_OR_NEITHER, f"{description}: wrong tier")
        if self.coverage.get_status(image.position) == "not_requested":
            self._add_violation(Violation.WRONG_ANSWER, f"{description}: tier not requested")
        expected_ids = (image.product_id, get_owner_id(image.product_id))
        if (int(hit["product_id"]), int(hit["merchant_id"])) != expected_ids:
            self._add_violation(Violation.WRONG_ANSWER, f"{description}: expected {expected_ids}")
        if hit.get("category_id", 0) != image.category_id or not self._is_category_requested(image):
            self._add_violation(Violation.WRONG_ANSWER, f"{description}: {image.category_id=}")
        if hit.get("attributes", {}) != image.attributes or not self._passes_filter(
            image, stated_state
        ):
            values = f"{image.attributes=} {stated_state.attributes=}"
            self._add_violation(Violation.WRONG_ANSWER, f"{description}: {values}")
        self.report.counts["filtered_hits"] += "filter" in self.request
        expected_time = self.upload_times.find_time(image.position) or hit["uploaded_at"]
        if hit["uploaded_at"] != expected_time or not self._is_time_requested(expected_time):
            message = f"{description}: {expected_time=}, requested {self._get_time_bounds()}"
            self._add_violation(Violation.WRONG_ANSWER, message)
        if "vector" in self.request:
            score = compute_cosine(self.request["vector"], image.vector)
            if abs(score - hit["score"]) > SCORE_TOLERANCE:
                self._add_violation(Violation.WRONG_ANSWER, f"{description}: expected {score=}")

    def _passes_filter(self, image: Image, state: MerchantState) -> bool:
        return get_owner_id(image.product_id) not in self.request.get(
            "exclude_merchant_ids", ()
        ) and satisfies_filter(self.request.get("filter", {}), image.attributes, state.attributes)

    def _is_category_requested(self, image: Image) -> bool:
        return image.category_id in self.request.get("category_ids", [image.category_id])

    def _get_time_bounds(self) -> tuple[str, str]:
        return self.request.get("uploaded_after", "0"), self.request.get("uploaded_before", "Z")

    def _is_time_requested(self, time: str | None) -> bool:
        """An unknown `time` is requested only by a search without a time filter."""
        if time is None:
            return not self.request.keys() & {"uploaded_after", "uploaded_before"}
        after, before = self._get_time_bounds()
        return after < time < before

    def _get_expected_images(self, merchant_id: int) -> dict[int, Image]:
        """Return the merchant's visible images in the ranges that the answer calls covered."""
        timeline = self.log.find_timeline(merchant_id, self.exchange)
        if timeline is None:
            return {}
        state = timeline.get_state(self.coverage.as_of_position)
        return {
            image_id: image
            for image_id, image in state.images.items()
            if state.is_visible(image_id, self.buyer)
            and not state.may_lack(image)
            and self.coverage.get_status(image.position) == "covered"
            and self._is_category_requested(image)
            and self._passes_filter(image, state)
            and self._is_time_requested(self.upload_times.find_time(image.position))
        }

    def _check_completeness(self, merchant_id: int) -> None:
        """An answer shorter than its limit must hold everything that passes the filter."""
        self.report.counts["exhaustive_searches"] += 1
        for image_id, image in self._get_expected_images(merchant_id).items():
            if image_id in self.hit_ids:
                continue
            if not (self.is_grouped and image.product_id in self.hit_product_ids):
                message = f"image {image_id} of position {image.position} is absent"
                self._add_violation(Violation.OVERSTATED_COVERAGE, message)

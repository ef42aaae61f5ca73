//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// POINTS loads four points from index i: their times since the walk's anchor, and their scaled values.
#define POINTS(i, t, v) \
	VPADDQ  (SI)(i*8), Y14, t            \
	VSUBPD  narrowTable_shift(R15), t, t \
	VMULPD  (DI)(i*8), Y15, v

// ROW turns a bucket's length into the address of its row.
#define ROW(n, row) \
	IMUL3Q $narrowRow__size, n, row \
	ADDQ   R15, row

// KEY gives the area of the bucket's point at some place from each anchor, with the place in its lowest bits.
#define KEY(place, key) \
	VBROADCASTSD (32+8*place)(R11), key                      \
	VBROADCASTSD (8*place)(R11), Y12                         \
	VSUBPD       Y1, key, key                                \
	VSUBPD       Y0, Y12, Y12                                \
	VMULPD       Y6, key, key                                \
	VFNMADD231PD Y7, Y12, key                                \
	VANDPD       (narrowRow_keeps+32*place)(R12), key, key   \
	VORPD        (narrowTable_places+32*place)(R15), key, key

// Y0 and Y1 are the possible anchors, of which lane DX is the true one. Y2 and Y3 are the bucket, which starts at AX, ends
// at BX and has the row R12. Y4 and Y5 are the next bucket, with the row R13. R11 points to a copy of the bucket, and to the best
// keys. It is aligned, as a load waits long for a store that spans two cache lines.
TEXT ·walkNarrow(SB), NOSPLIT, $160-41
	MOVQ         w+0(FP), R8
	MOVQ         table+8(FP), R15
	LEAQ         63(SP), R11
	ANDQ         $-64, R11
	MOVQ         Walk_Edges(R8), R9
	MOVQ         Walk_T(R8), SI
	MOVQ         Walk_V(R8), DI
	MOVQ         Walk_Base(R8), AX
	SHLQ         $3, AX
	SUBQ         AX, SI
	SUBQ         AX, DI
	VPBROADCASTQ Walk_AnchorT(R8), Y0
	VMOVDQU      narrowTable_shift(R15), Y14
	VPSUBQ       Y0, Y14, Y14
	VMOVUPD      narrowTable_scale(R15), Y15
	VXORPD       Y0, Y0, Y0
	VBROADCASTSD Walk_AnchorV(R8), Y1
	VMULPD       Y15, Y1, Y1
	XORL         DX, DX
	XORL         R10, R10
	MOVB         $0, doubt+40(FP)
	MOVQ         (R9), AX
	MOVQ         8(R9), BX
	POINTS(AX, Y2, Y3)
	MOVQ         BX, CX
	SUBQ         AX, CX
	ROW(CX, R12)

bucket:
	VMOVUPD Y2, (R11)
	VMOVUPD Y3, 32(R11)
	MOVQ    16(R9)(R10*8), CX
	SUBQ    BX, CX
	CMPQ    CX, $const_narrowPoints
	JA      stop
	ROW(CX, R13)
	POINTS(BX, Y4, Y5)

	VANDPD       narrowRow_inside(R13), Y4, Y6
	VANDPD       narrowRow_inside(R13), Y5, Y7
	VANDPD       narrowTable_abs(R15), Y7, Y13
	VUNPCKLPD    Y7, Y6, Y8
	VUNPCKHPD    Y7, Y6, Y9
	VADDPD       Y9, Y8, Y8
	VPERM2F128   $1, Y8, Y8, Y9
	VADDPD       Y9, Y8, Y8
	VUNPCKLPD    Y8, Y8, Y6
	VUNPCKHPD    Y8, Y8, Y7
	VFNMADD231PD narrowRow_n(R13), Y0, Y6 // run
	VFNMADD231PD narrowRow_n(R13), Y1, Y7 // rise

	VPERM2F128   $1, Y13, Y13, Y9
	VADDPD       Y9, Y13, Y13
	VPERMILPD    $5, Y13, Y9
	VADDPD       Y9, Y13, Y13
	VANDPD       narrowTable_abs(R15), Y1, Y9
	VADDPD       Y9, Y13, Y13
	MOVQ         BX, R14
	SUBQ         AX, R14
	VBROADCASTSD -8(R11)(R14*8), Y9
	VSUBPD       Y0, Y9, Y9
	VMULPD       narrowRow_slop(R13), Y9, Y9
	VFMADD213PD  narrowTable_tiny(R15), Y9, Y13 // margin

	KEY(0, Y8)
	KEY(1, Y9)
	KEY(2, Y10)
	VMINPD Y9, Y8, Y11
	VMAXPD Y9, Y8, Y8
	CMPQ   R14, $const_narrowPoints
	JL     rank
	KEY(3, Y9)
	VMINPD Y9, Y10, Y7
	VMAXPD Y9, Y10, Y10
	VMAXPD Y7, Y11, Y11

rank:
	VMINPD  Y10, Y8, Y7
	VMAXPD  Y10, Y8, Y8 // top
	VMAXPD  Y7, Y11, Y6 // second
	VMOVUPD Y8, 64(R11)

	VMAXPD      narrowTable_normal(R15), Y8, Y8 // the key of no area is subnormal, which some processors multiply slowly
	VFMSUB132PD narrowTable_shrink(R15), Y13, Y8
	VCMPPD      $0x15, Y8, Y6, Y6
	VMOVMSKPD   Y6, R12
	BTL         DX, R12
	JC          close

proved:
	MOVL    64(R11)(DX*8), DX
	NOTL    DX
	ANDL    $(const_narrowPoints-1), DX
	SUBQ    Walk_Base(R8), AX
	ADDL    DX, AX
	MOVQ    picks+16(FP), R12
	MOVL    AX, (R12)(R10*4)
	VMOVAPD Y2, Y0
	VMOVAPD Y3, Y1
	VMOVAPD Y4, Y2
	VMOVAPD Y5, Y3
	MOVQ    R13, R12
	MOVQ    BX, AX
	ADDQ    CX, BX
	INCQ    R10
	CMPQ    R10, n+24(FP)
	JL      bucket

stop:
	MOVQ R10, done+32(FP)
	VZEROUPPER
	RET

close:
	CMPQ R14, $1
	JE   proved
	CMPB Walk_Whole(R8), $0
	JNE  proved
	MOVB $1, doubt+40(FP)
	JMP  stop
